"""Prints one JSON line each second with this machine's use of CPU, network and disk.

Usage: sample_machine.py [METRICS_URL]

`threads` maps each group of Java threads to the milliseconds since the last line that it spent in
user mode, in kernel mode, and runnable without a core. All other figures are cumulative.
"""

import json
import os
import re
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

MILLIS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
METRIC_PATTERN = re.compile(
    r"^rowshard_(server_ranges|server_write_rows_total|server_log_groups_total"
    r"|server_write_latency_seconds_(?:sum|count)|segment_log_switches_late_total"
    r"|server_cpu_pressure) (\S+)$",
    re.MULTILINE,
)


def read_text(path: Path) -> str:
    """Returns an empty string for a process or thread that has exited."""
    try:
        return path.read_text()
    except OSError:
        return ""


def read_thread_times() -> dict[str, tuple[str, list[int]]]:
    """Maps the ID of each Java thread to its group and its cumulative milliseconds."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        if read_text(process / "comm") != "java\n":
            continue
        for task in process.glob("task/*"):
            stat, schedule = read_text(task / "stat"), read_text(task / "schedstat")
            if stat and schedule:
                name, _, fields = stat.partition("(")[2].rpartition(") ")
                times = [
                    int(ticks) * MILLIS_PER_TICK for ticks in fields.split()[11:13]
                ]
                times.append(int(schedule.split()[1]) // 1_000_000)
                threads[task.name] = re.sub(r"[-#]\d*(?=-|$)", "", name), times
    return threads


def read_machine_counters() -> dict[str, object]:
    tcp_names, tcp_values = re.findall(
        r"^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE
    )
    tcp = dict(zip(tcp_names.split(), map(int, tcp_values.split()), strict=True))
    devices = [
        line.split() for line in Path("/proc/diskstats").read_text().splitlines()
    ]
    interfaces = [
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    return {
        "cpu_millis": [
            int(ticks) * MILLIS_PER_TICK
            for ticks in Path("/proc/stat").read_text().split()[1:9]
        ],
        "tcp_segments": [tcp["OutSegs"], tcp["RetransSegs"]],
        "sent_bytes": {
            fields[0]: int(fields[9]) for fields in interfaces if int(fields[9])
        },
        "disk": {
            fields[2]: [int(fields[9]) * 512, int(fields[12])]
            for fields in devices
            if int(fields[7])
        },
    }


def poll_metrics(url: str, metrics: dict[str, float]) -> None:
    """Runs on its own thread, so that a stalled node does not delay the other figures."""
    while True:
        try:
            with urllib.request.urlopen(url, timeout=5) as response:
                matches = METRIC_PATTERN.findall(response.read().decode())
            metrics.update({name: round(float(value), 2) for name, value in matches})
        except OSError:
            metrics.clear()
        time.sleep(2)


def main() -> None:
    metrics: dict[str, float] = {}
    for url in sys.argv[1:]:
        threading.Thread(target=poll_metrics, args=(url, metrics), daemon=True).start()
    previous_threads = read_thread_times()
    while True:
        time.sleep(1 - time.time() % 1)
        threads = read_thread_times()
        groups: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
        for thread_id, (group, times) in threads.items():
            previous_times = previous_threads.get(thread_id, (group, [0, 0, 0]))[1]
            for index, millis in enumerate(times):
                groups[group][index] += millis - previous_times[index]
        previous_threads = threads
        sample = {
            "time": round(time.time(), 2),
            "threads": {group: times for group, times in groups.items() if any(times)},
            "metrics": dict(metrics),
            **read_machine_counters(),
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
