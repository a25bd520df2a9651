"""Prints where the time of a run on separate machines went, as Markdown.

Usage: report_time.py DIRECTORY FROM-TO

DIRECTORY has the unpacked output of run-node in one subdirectory for each host. FROM-TO names the
seconds of the load that have no injected fault. Each failover in the logs is reported too.
"""

import json
import re
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

Figures = dict[str, float]

EVENT_LOOP_GROUP = "server"
PROBE_P99 = "probe p99, ms"
WITHHELD = "withheld by the host, %"
# Evictions with shorter gaps than this belong to one failover.
FAILOVER_GAP_SECONDS = 8


def compute_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))]


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def search_logs(
    directory: Path, name: str, pattern: str
) -> Iterator[tuple[str, float, re.Match[str]]]:
    """Yields the host, time and match of each line of the log files that contains the pattern."""
    for path in directory.glob(f"*/{name}"):
        for line in path.read_text(errors="replace").splitlines():
            if match := re.search(pattern, line):
                yield path.parent.name, parse_time(line.split()[0]), match


def read_samples(host: Path, start: float, end: float) -> list[dict[str, Any]]:
    lines = (host / "samples.jsonl").read_text().splitlines()
    samples = [json.loads(line) for line in lines if line.endswith("}")]
    return [sample for sample in samples if start <= sample["time"] <= end]


def summarize_machine(samples: list[dict[str, Any]]) -> Figures:
    first, last = samples[0], samples[-1]
    millis = (last["time"] - first["time"]) * 1000
    cpu = [
        after - before
        for before, after in zip(first["cpu_millis"], last["cpu_millis"], strict=True)
    ]
    _, _, _, idle, io_wait, _, _, steal = cpu
    threads: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0, 0.0])
    for sample in samples[1:]:
        for group, times in sample["threads"].items():
            threads[group] = [
                total + time / millis
                for total, time in zip(threads[group], times, strict=True)
            ]
    user, kernel = (sum(times[index] for times in threads.values()) for index in (0, 1))
    sent, retransmitted = (
        last["tcp_segments"][index] - first["tcp_segments"][index] for index in (0, 1)
    )
    figures = {
        "Java in user mode, cores": user,
        "Java in the kernel, cores": kernel,
        "other processes and interrupts, cores": (sum(cpu) - idle - io_wait - steal)
        / millis
        - user
        - kernel,
        "idle, cores": idle / millis,
        "idle with disk I/O pending, cores": io_wait / millis,
        WITHHELD: 100 * steal / sum(cpu),
        "sent, MB/s": max(
            count - first["sent_bytes"].get(name, 0)
            for name, count in last["sent_bytes"].items()
        )
        / millis
        / 1000,
        "retransmitted segments, %": 100 * retransmitted / max(sent, 1),
    }
    disks = [
        (counts, first["disk"].get(name, [0, 0]))
        for name, counts in last["disk"].items()
    ]
    figures["written to disk, MB/s"] = (
        max(after[0] - before[0] for after, before in disks) / millis / 1000
    )
    figures["disk busy, %"] = (
        100 * max(after[1] - before[1] for after, before in disks) / millis
    )
    if first["metrics"] and last["metrics"]:
        change = {
            name: value - first["metrics"][name]
            for name, value in last["metrics"].items()
        }
        figures["event loop running, %"] = 100 * sum(threads[EVENT_LOOP_GROUP][:2])
        figures["event loop waiting for a core, %"] = 100 * threads[EVENT_LOOP_GROUP][2]
        figures["rows/s"] = 1000 * change["server_write_rows_total"] / millis
        figures["ranges at the end"] = last["metrics"]["server_ranges"]
        figures["switches from late followers"] = change[
            "segment_log_switches_late_total"
        ]
        figures["mean write latency inside the server, ms"] = (
            1000
            * change["server_write_latency_seconds_sum"]
            / max(change["server_write_latency_seconds_count"], 1)
        )
    figures.update(
        {
            f"thread `{group}`, ms/s": 1000 * sum(times[:2])
            for group, times in threads.items()
            if sum(times[:2]) > 0.01
        }
    )
    return figures


def read_probe_latencies(
    directory: Path, start: float, end: float
) -> dict[str, list[float]]:
    latencies = defaultdict(list)
    for path in directory.glob("*/probe.txt"):
        for millis, host, latency in re.findall(
            r"^(\d+) (\S+):\d+ (-?\d+)$", path.read_text(), re.MULTILINE
        ):
            if start <= int(millis) / 1000 <= end:
                latencies[host].append(
                    float(latency) if int(latency) >= 0 else float("inf")
                )
    return latencies


def print_table(header: list[str], rows: Iterable[list[str | float]]) -> None:
    print("|" + "|".join(header) + "|\n" + "|---" * len(header) + "|")
    for row in rows:
        cells = (
            cell
            if isinstance(cell, str)
            else f"{cell:,.{0 if abs(cell) >= 10 else 2}f}"
            for cell in row
        )
        print("|" + "|".join(cells) + "|")
    print()


def print_distribution(title: str, machines: dict[str, Figures]) -> None:
    """Omits the figures that fewer than half of the machines have."""
    columns = defaultdict(list)
    for figures in machines.values():
        for name, value in figures.items():
            columns[name].append(value)
    print_table(
        [f"{title} ({len(machines)})", "Half", "90%", "Last"],
        (
            [
                name,
                *(compute_percentile(values, fraction) for fraction in (0.5, 0.9, 1)),
            ]
            for name, values in columns.items()
            if 2 * len(values) >= len(machines)
        ),
    )


def report_steady_phase(directory: Path, start: float, end: float) -> None:
    latencies = read_probe_latencies(directory, start, end)
    roles: dict[str, dict[str, Figures]] = defaultdict(dict)
    for host in directory.iterdir():
        if host.is_dir() and len(samples := read_samples(host, start, end)) > 1:
            figures = summarize_machine(samples)
            if host.name in latencies:
                figures["probe p50, ms"] = compute_percentile(latencies[host.name], 0.5)
                figures[PROBE_P99] = compute_percentile(latencies[host.name], 0.99)
            role = next(
                name
                for name in ("server", "coordinator", "bench")
                if (host / f"{name}.log").exists()
            )
            roles[role][host.name] = figures
    for role, machines in sorted(roles.items(), reverse=True):
        print_distribution(f"Machines of `{role}`", machines)
    probed = {
        host: figures
        for host, figures in roles["server"].items()
        if PROBE_P99 in figures
    }
    columns = [
        PROBE_P99,
        "probe p50, ms",
        WITHHELD,
        "idle, cores",
        "event loop waiting for a core, %",
        "rows/s",
    ]
    slowest = sorted(probed, key=lambda host: -probed[host][PROBE_P99])[:12]
    print_table(
        ["Slowest servers", *columns],
        ([host, *(probed[host].get(name, "") for name in columns)] for host in slowest),
    )
    withheld, p99 = (
        [figures[name] for figures in probed.values()] for name in (WITHHELD, PROBE_P99)
    )
    print(
        f"Correlation of a server's withheld CPU with its probe p99: {statistics.correlation(withheld, p99):.2f}\n"
    )


def group_evictions(directory: Path) -> list[list[tuple[float, str]]]:
    failovers: list[list[tuple[float, str]]] = []
    lines = search_logs(directory, "coordinator.log", r"Evicting server .*cause=(\w+)")
    for time, cause in sorted((time, match[1]) for _, time, match in lines):
        if not failovers or time - failovers[-1][-1][0] > FAILOVER_GAP_SECONDS:
            failovers.append([])
        failovers[-1].append((time, cause))
    return failovers


def report_failovers(directory: Path, load_start: float) -> None:
    failovers = group_evictions(directory)
    recoveries = list(
        search_logs(
            directory,
            "server.log",
            r"Recovered all ranges; longest steps in ms: \{(.*)\}",
        )
    )
    starts = [evictions[0][0] for evictions in failovers] + [float("inf")]
    for evictions, start, end in zip(failovers, starts, starts[1:], strict=False):
        owners: dict[str, Figures] = defaultdict(dict)
        for host, time, match in recoveries:
            if start <= time < min(end, evictions[-1][0] + 4 * FAILOVER_GAP_SECONDS):
                owners[host]["from the first eviction to the last open, ms"] = 1000 * (
                    time - start
                )
                for step, millis in re.findall(r"(\w+)=(\d+)", match[1]):
                    owners[host][f"`{step}`, ms"] = max(
                        float(millis), owners[host].get(f"`{step}`, ms", 0)
                    )
        causes = ", ".join(sorted({cause for _, cause in evictions}))
        title = f"Seconds {start - load_start:.1f}-{evictions[-1][0] - load_start:.1f}: {len(evictions)} evicted ({causes}); new owners"
        print_distribution(title, owners)


def main() -> None:
    directory = Path(sys.argv[1])
    first_second, last_second = map(int, sys.argv[2].split("-"))
    load_start = min(
        parse_time(text)
        for path in directory.glob("*/bench.log")
        for text in re.findall(r"load starts at (\S+)", path.read_text())
    )
    print(f"The load starts at epoch second {load_start:.1f}.\n")
    report_steady_phase(directory, load_start + first_second, load_start + last_second)
    report_failovers(directory, load_start)


if __name__ == "__main__":
    main()
