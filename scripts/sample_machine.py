#!/usr/bin/env python3
"""Prints where a Linux machine's time goes, as one JSON line per second.

Run it on every machine of a benchmark. All values are totals since their start, so subtract two lines.
"""

import argparse
import contextlib
import json
import time
import urllib.request
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--program", action="append", default=[], help="report the threads of programs with this name")
    parser.add_argument("--metrics", metavar="URL", help="report this node's metrics")
    arguments = parser.parse_args()
    for _ in range(arguments.seconds):
        time.sleep(1 - time.time() % 1)
        sample = {
            "time": round(time.time()),
            "cpu_ticks": read_cpu_ticks(),
            "network_bytes": read_network_bytes(),
            "disk_busy_ms": read_disk_busy_ms(),
            "threads_ns": read_thread_times(arguments.program),
            "metrics": fetch_metrics(arguments.metrics) if arguments.metrics else {},
        }
        print(json.dumps(sample), flush=True)


def read_cpu_ticks() -> dict[str, int]:
    fields = Path("/proc/stat").read_text().split()
    return dict(zip(CPU_STATES, map(int, fields[1:])))


def read_network_bytes() -> dict[str, tuple[int, int]]:
    """Returns each interface's received and sent bytes."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {row[0]: (int(row[1]), int(row[9])) for row in rows}


def read_disk_busy_ms() -> dict[str, int]:
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {row[2]: int(row[12]) for row in rows if row[12] != "0"}


def read_thread_times(programs: list[str]) -> dict[str, tuple[int, int]]:
    """Returns the time on a core and the time in the run queue, summed by PROGRAM/THREAD_NAME."""
    times: dict[str, tuple[int, int]] = {}
    for process in Path("/proc").glob("[0-9]*"):
        # A process or a thread can exit at any time.
        with contextlib.suppress(OSError):
            program = (process / "comm").read_text().strip()
            for thread in (process / "task").iterdir() if program in programs else ():
                name = f"{program}/{(thread / 'comm').read_text().strip()}"
                running_ns, queued_ns, _ = map(int, (thread / "schedstat").read_text().split())
                total_running_ns, total_queued_ns = times.get(name, (0, 0))
                times[name] = (total_running_ns + running_ns, total_queued_ns + queued_ns)
    return times


def fetch_metrics(url: str) -> dict[str, float]:
    """Returns no metrics while the node is down or paused."""
    try:
        with urllib.request.urlopen(url, timeout=0.5) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("leafsign_"))
    return {name: float(value) for name, value in pairs if not name.startswith("leafsign_key_")}


if __name__ == "__main__":
    main()
