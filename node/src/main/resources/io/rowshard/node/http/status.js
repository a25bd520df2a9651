"use strict";

// Keys and names come from users, so every value enters the page through textContent. Elements are
// updated in place, and only if their text changes, so that a selection survives a refresh.

const POLL_MILLIS = 1000;
const LATE_MILLIS = 1500;
const REQUEST_TIMEOUT_MILLIS = 8000;
const CHART_MILLIS = 120_000;
const BUSIEST_RANGE_COUNT = 10;
const PROBLEM_STATES = ["down", "stalled", "disk full", "disk recently full", "slow"];

const REPLICA_DEFECTS = [["Missing", "missing"], ["Corrupt", "corrupt"], ["Unverified", "unverified"]];

let samples = [];

const formatCount = (count) => count.toLocaleString("en-US", { maximumFractionDigits: count < 10 ? 1 : 0 });
const formatMillis = (millis) => `${formatCount(millis)} ms`;
const formatLatency = (millis) => (millis === 0 ? "–" : formatMillis(millis));
const hasProblem = (server) => PROBLEM_STATES.includes(server.state);
const listDefects = ({ replicas }) =>
  REPLICA_DEFECTS.filter(([, key]) => replicas[key] > 0).map(([, key]) => `${formatCount(replicas[key])} ${key}`);
const needsAttention = (server) => hasProblem(server) || listDefects(server).length > 0;

function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.floor(Math.log2(Math.max(1, bytes)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function setText(element, text, className = "") {
  if (element.textContent !== text) {
    element.textContent = text;
  }
  element.className = className;
}

/** Gives parent one child for each item, and passes both to renderChild. */
function renderChildren(parent, tag, items, renderChild) {
  const children = [...parent.children];
  children.slice(items.length).forEach((child) => child.remove());
  items.forEach((item, index) => renderChild(children[index] ?? parent.appendChild(document.createElement(tag)), item));
}

/** Fills a table. A column is [heading, getText, class name, optional isProblem]. */
function renderTable(id, columns, items, emptyText) {
  const table = document.getElementById(id);
  renderChildren(table.createTHead().rows[0] ?? table.tHead.insertRow(), "th", columns,
    (cell, [heading, , className]) => setText(cell, heading, className));
  const rows = items.map((item) =>
    columns.map(([label, getText, className, isProblem]) =>
      ({ label, text: getText(item), className: isProblem?.(item) ? `${className} bad` : className, colSpan: 1 })));
  const emptyRow = [{ label: "", text: emptyText, className: "note", colSpan: columns.length }];
  renderChildren(table.tBodies[0] ?? table.createTBody(), "tr", rows.length > 0 ? rows : [emptyRow], (row, cells) =>
    renderChildren(row, "td", cells, (cell, { label, text, className, colSpan }) => {
      setText(cell, text, className);
      cell.colSpan = colSpan;
      cell.dataset.label = label;
    }));
}

function renderChart(id, getValue, format) {
  const newest = samples.at(-1);
  const peak = Math.max(...samples.map(getValue));
  const commands = samples.map((sample, index) => {
    const x = 100 - (100 * (newest.millis - sample.millis)) / CHART_MILLIS;
    const y = 100 - (100 * getValue(sample)) / Math.max(1, peak);
    const followsGap = index === 0 || samples[index - 1].precedesOutage;
    return followsGap ? `M${x},${y}h0` : `L${x},${y}`;
  });
  document.querySelector(`#${id} path`).setAttribute("d", commands.join(""));
  document.querySelector(`#${id} .note`).textContent =
    `now ${format(getValue(newest))}, peak ${format(peak)} in the last 2 minutes`;
}

function renderTotals(status) {
  const servers = status.servers.filter((server) => server.state !== "decommissioned");
  const upCount = servers.filter((server) => server.state !== "down").length;
  const slowCount = servers.filter((server) => server.state === "slow").length;
  const repairCount = servers.reduce((sum, server) => sum + server.repair_backlog_run_count, 0);
  const totals = [
    ["Servers up", `${upCount} of ${servers.length}`, upCount < servers.length],
    ["Slow servers", formatCount(slowCount), slowCount > 0],
    ["Tables", formatCount(status.tables.length)],
    ["Ranges", formatCount(status.range_count)],
    ["Unavailable", formatCount(status.unavailable_range_count), status.unavailable_range_count > 0],
    ["Moving", formatCount(status.moving_range_count)],
    ...REPLICA_DEFECTS.map(([name, key]) =>
      [`${name} replicas`, formatCount(status.replicas.counts[key]), status.replicas.counts[key] > 0]),
    ["Runs to repair", formatCount(repairCount)],
    ["Disk free", formatBytes(status.disk_free_bytes), servers.some((server) => server.state === "disk full")],
    ["Disk total", formatBytes(status.disk_total_bytes)],
  ];
  renderChildren(document.getElementById("totals"), "div", totals, (group, [name, text, isProblem]) => {
    if (!group.hasChildNodes()) {
      group.append(document.createElement("dt"), document.createElement("dd"));
    }
    setText(group.firstChild, name);
    setText(group.lastChild, text, isProblem ? "bad" : "");
  });
}

function renderLoad({ load, busiest_ranges: ranges }) {
  const rateColumn = ["Rows/s", (item) => formatCount(item.rows_per_second), "number"];
  const storedColumn = ["Stored", (item) => formatBytes(item.stored_bytes), "number"];
  renderTable("tables", [
    ["Name", (table) => table.name, "name"],
    ["Ranges", (table) => formatCount(table.range_count), "number"],
    rateColumn,
    ["Bytes/s", (table) => formatBytes(table.bytes_per_second), "number"],
    ["Reads/s", (table) => formatCount(table.reads_per_second), "number"],
    ["Mean latency", (table) => formatLatency(table.mean_write_latency_millis), "number"],
    ["Highest latency", (table) => formatLatency(table.max_write_latency_millis), "number"],
    storedColumn,
    ["Memtables", (table) => formatBytes(table.memtable_bytes), "number"],
  ], load.tables, "There is no table.");
  renderTable("rows", [
    ["Table", (row) => row.table, "name"],
    ["Key", (row) => row.key ?? "(hidden)", "key"],
    rateColumn,
  ], load.busiest_rows, "No row takes 1% of its server's writes.");
  renderTable("clients", [
    ["Certificate", (client) => client.name, "name"],
    ["Host", (client) => client.host, "name"],
    rateColumn,
  ], load.busiest_clients, "No client sends 1% of a server's writes.");
  renderTable("ranges", [
    ["Table", (range) => range.table, "name"],
    ["Start key", (range) => (range.start_key ?? "(hidden)") || "(first)", "key"],
    ["Server", (range) => range.server, "name"],
    ["ID", (range) => String(range.id), "number"],
    rateColumn,
    storedColumn,
  ], ranges.slice(0, BUSIEST_RANGE_COUNT), "No range is taking writes.");
  const keys = [...load.busiest_rows.map((row) => row.key), ...ranges.map((range) => range.start_key)];
  document.getElementById("hidden-keys").hidden = !keys.includes(null);
}

function renderCoordinators(status) {
  const isDown = (address) => status.down_coordinators.includes(address);
  const getRole = (address) => (address === status.active_coordinator ? "active" : "standby");
  renderTable("coordinators", [
    ["Address", (address) => address, "name"],
    ["State", (address) => (isDown(address) ? "down" : getRole(address)), "", isDown],
    ["Version", (address) => status.coordinator_versions[status.coordinators.indexOf(address)], "name"],
  ], status.coordinators, "");
}

function renderServers(servers) {
  const whileUp = (getText) => (server) => (server.state === "down" ? "–" : getText(server));
  renderTable("servers", [
    ["Address", (server) => server.address, "name"],
    ["ID", (server) => String(server.id), "number"],
    ["Rack", (server) => server.rack || "–", "name"],
    ["State", (server) => server.state, "", hasProblem],
    ["Version", (server) => server.version, "name"],
    ["Ranges", (server) => formatCount(server.range_count), "number"],
    ["Opening", (server) => formatCount(server.opening_range_count), "number"],
    ["Rows/s", whileUp((server) => formatCount(server.rows_per_second)), "number"],
    ["Write p99", whileUp((server) => formatLatency(server.delays.write_p99_millis)), "number"],
    ["CPU pressure", whileUp((server) => `${server.delays.cpu_pressure_percent}%`), "number"],
    ["Highest latency", whileUp((server) => formatMillis(server.max_write_latency_millis)), "number"],
    ["Disk free", whileUp((server) => formatBytes(server.disk_free_bytes)), "number"],
    ["Replicas", (server) => listDefects(server).join(", ") || "intact", "", (server) => listDefects(server).length > 0],
    ["Runs to repair", whileUp((server) => formatCount(server.repair_backlog_run_count)), "number"],
    ["To compact", whileUp((server) => formatBytes(server.compaction_backlog_bytes)), "number"],
  ], servers.toSorted((left, right) => needsAttention(right) - needsAttention(left)), "No server has registered.");
}

function renderHealth(text, isHealthy, isStale) {
  setText(document.getElementById("health"), text, isHealthy ? "good" : "bad");
  document.querySelector("main").classList.toggle("stale", isStale);
}

function renderOutage(reason) {
  renderHealth(`Unknown: ${reason}`, false, true);
  if (samples.length > 0) {
    samples.at(-1).precedesOutage = true;
  }
}

function renderStatus(status) {
  const isHealthy = status.problems.length === 0;
  renderHealth(isHealthy ? "Healthy" : `Degraded: ${status.problems.join("; ")}`, isHealthy, false);
  document.getElementById("cluster").textContent =
    `Cluster ${status.cluster_id} · active coordinator ${status.active_coordinator}` +
    (status.upgrade_finalized ? "" : " · the upgrade is not finalized") +
    ` · updated ${new Date().toLocaleTimeString()}`;
  renderChildren(document.getElementById("actions"), "p", status.replicas.actions,
    (paragraph, action) => setText(paragraph, action, "bad"));
  renderTotals(status);
  const millis = performance.now();
  const latencies = status.servers.map((server) => (server.state === "down" ? 0 : server.max_write_latency_millis));
  samples = samples.filter((sample) => millis - sample.millis <= CHART_MILLIS);
  samples.push({ millis, rate: status.rows_per_second, latency: Math.max(0, ...latencies) });
  renderChart("rate-chart", (sample) => sample.rate, formatCount);
  renderChart("latency-chart", (sample) => sample.latency, formatMillis);
  renderServers(status.servers);
  renderCoordinators(status);
  renderLoad(status);
}

/** Keeps the reason of an earlier failure, which is more specific. */
function renderLateResponse() {
  if (!document.querySelector("main.stale")) {
    renderOutage("this node's answer is late");
  }
}

async function pollStatus() {
  const lateTimer = setTimeout(renderLateResponse, LATE_MILLIS);
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    if (response.ok) {
      renderStatus(await response.json());
    } else {
      renderOutage(await response.text());
    }
  } catch (error) {
    renderOutage(`this node does not answer (${error.message})`);
  }
  clearTimeout(lateTimer);
  setTimeout(pollStatus, POLL_MILLIS);
}

pollStatus();
