"use strict";

// Keys and names come from users, so every value enters the page through textContent.

const POLL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const CHART_MILLIS = 120_000;
const PROBLEM_STATES = ["down", "stalled", "disk full", "disk recently full", "slow"];

const REPLICA_DEFECTS = [["Missing", "missing"], ["Corrupt", "corrupt"], ["Unverified", "unverified"]];

let samples = [];

const formatCount = (count) => count.toLocaleString("en-US");
const formatMillis = (millis) => `${formatCount(millis)} ms`;
const hasProblem = (server) => PROBLEM_STATES.includes(server.state);
const needsAttention = (server) => hasProblem(server) || REPLICA_DEFECTS.some(([, key]) => server.replicas[key] > 0);

function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.floor(Math.log2(Math.max(1, bytes)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function createElement(tag, text = "", className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/** Fills a table. A column is [heading, getText, class name, optional isProblem]. */
function renderTable(id, columns, items, emptyText) {
  const table = document.getElementById(id);
  table.replaceChildren();
  const headings = columns.map(([heading, , className]) => createElement("th", heading, className));
  table.createTHead().insertRow().append(...headings);
  const body = table.createTBody();
  for (const item of items) {
    const cells = columns.map(([, getText, className, isProblem]) =>
      createElement("td", getText(item), isProblem?.(item) ? `${className} bad` : className));
    body.insertRow().append(...cells);
  }
  if (items.length === 0) {
    body.insertRow().append(Object.assign(createElement("td", emptyText, "note"), { colSpan: columns.length }));
  }
}

function renderChart(id, getValue, format) {
  const newest = samples.at(-1);
  const peak = Math.max(...samples.map(getValue));
  const points = samples.map((sample) => [
    100 - (100 * (newest.millis - sample.millis)) / CHART_MILLIS,
    100 - (100 * getValue(sample)) / Math.max(1, peak),
  ]);
  document.querySelector(`#${id} polyline`).setAttribute("points", points.join(" "));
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
  ];
  document.getElementById("totals").replaceChildren(
    ...totals.map(([name, text, isProblem]) => {
      const group = createElement("div");
      group.append(createElement("dt", name), createElement("dd", text, isProblem ? "bad" : ""));
      return group;
    }));
}

function renderServers(servers) {
  const whileUp = (getText) => (server) => (server.state === "down" ? "–" : getText(server));
  renderTable("servers", [
    ["Address", (server) => server.address, ""],
    ["Rack", (server) => server.rack || "–", ""],
    ["State", (server) => server.state, "", hasProblem],
    ["Version", (server) => server.version, ""],
    ["Ranges", (server) => formatCount(server.range_count), "number"],
    ["Opening", (server) => formatCount(server.opening_range_count), "number"],
    ["Rows/s", whileUp((server) => formatCount(server.rows_per_second)), "number"],
    ["Highest latency", whileUp((server) => formatMillis(server.max_write_latency_millis)), "number"],
    ["Disk free", whileUp((server) => formatBytes(server.disk_free_bytes)), "number"],
    ...REPLICA_DEFECTS.map(([name, key]) =>
      [name, (server) => formatCount(server.replicas[key]), "number", (server) => server.replicas[key] > 0]),
    ["Runs to repair", whileUp((server) => formatCount(server.repair_backlog_run_count)), "number"],
    ["To compact", whileUp((server) => formatBytes(server.compaction_backlog_bytes)), "number"],
  ], servers.toSorted((left, right) => needsAttention(right) - needsAttention(left)), "No server has registered.");
}

function renderHealth(text, isHealthy, isStale) {
  const health = document.getElementById("health");
  if (health.textContent !== text) {
    Object.assign(health, { textContent: text, className: isHealthy ? "good" : "bad" });
  }
  document.querySelector("main").classList.toggle("stale", isStale);
}

function renderStatus(status) {
  const isHealthy = status.problems.length === 0;
  renderHealth(isHealthy ? "Healthy" : `Degraded: ${status.problems.join("; ")}`, isHealthy, false);
  document.getElementById("cluster").textContent =
    `Cluster ${status.cluster_id} · active coordinator ${status.active_coordinator}` +
    ` · updated ${new Date().toLocaleTimeString()}`;
  document.getElementById("actions").replaceChildren(
    ...status.replicas.actions.map((action) => createElement("p", action, "bad")));
  renderTotals(status);
  const millis = performance.now();
  const latencies = status.servers.map((server) => (server.state === "down" ? 0 : server.max_write_latency_millis));
  samples = samples.filter((sample) => millis - sample.millis <= CHART_MILLIS);
  samples.push({ millis, rate: status.rows_per_second, latency: Math.max(0, ...latencies) });
  renderChart("rate-chart", (sample) => sample.rate, formatCount);
  renderChart("latency-chart", (sample) => sample.latency, formatMillis);
  renderServers(status.servers);
  renderTable("ranges", [
    ["Table", (range) => range.table, ""],
    ["Start key", (range) => range.start_key || "(first)", "key"],
    ["Server", (range) => range.server, ""],
    ["Rows/s", (range) => formatCount(range.rows_per_second), "number"],
    ["Stored", (range) => formatBytes(range.stored_bytes), "number"],
  ], status.busiest_ranges, "No range is taking writes.");
}

async function pollStatus() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    if (response.ok) {
      renderStatus(await response.json());
    } else {
      renderHealth(`Unknown: ${await response.text()}`, false, true);
    }
  } catch (error) {
    renderHealth(`Unknown: this node does not answer (${error.message})`, false, true);
  }
  setTimeout(pollStatus, POLL_MILLIS);
}

pollStatus();
