"""Records what one machine of the storm and its nodes do, for storm_table.py.

The file has one JSON object per sample. Its "counters" only grow while a process runs, and its "gauges" are momentary. Each key
is the name of a source, a space and a quantity. The source is "machine" or the name of a process.
"""

import collections.abc
import gzip
import json
import os
import pathlib
import threading
import time
import urllib.request

SAMPLE_INTERVAL_SECONDS = 5
# Histogram buckets make up most of a node's metrics, so only every sixth sample has them.
BUCKET_STRIDE = 6
METRIC_PREFIXES = ("mtca_", "process_open_fds", "go_goroutines", "go_memstats_alloc_bytes_total")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PROC = pathlib.Path("/proc")

Values = dict[str, float]


def read_machine_counters() -> Values:
    """Returns seconds of CPU and disk time, and counts of bytes and packets."""
    user, nice, system, idle, io_wait, irq, soft_irq, stolen = (int(ticks) / TICKS_PER_SECOND for ticks in (PROC / "stat").read_text().split()[1:9])
    counters = {"busy": user + nice + system + irq + soft_irq, "interrupts": irq + soft_irq, "idle": idle, "io_wait": io_wait, "stolen": stolen}
    for path in PROC.glob("pressure/*"):
        counters[f"pressure_{path.name}"] = int(path.read_text().split()[4].removeprefix("total=")) / 1e6
    for fields in map(str.split, (PROC / "diskstats").read_text().splitlines()):
        if int(fields[3]):
            counters |= {f"reads/{fields[2]}": int(fields[3]), f"read_seconds/{fields[2]}": int(fields[6]) / 1e3, f"written_bytes/{fields[2]}": 512 * int(fields[9])}
    for fields in map(str.split, (PROC / "net/dev").read_text().replace(":", " ").splitlines()[2:]):
        counters |= {f"bytes/{fields[0]}": int(fields[1]) + int(fields[9]), f"packets/{fields[0]}": int(fields[2]) + int(fields[10])}
    return counters


def read_process(process_id: int) -> tuple[Values, Values]:
    """Returns the counters and the gauges of a process, or none if it has ended."""
    try:
        fields = (PROC / f"{process_id}/stat").read_text().rpartition(")")[2].split()
        descriptor_count = len(os.listdir(PROC / f"{process_id}/fd"))
    except OSError:
        return {}, {}
    counters = {"user": int(fields[11]) / TICKS_PER_SECOND, "system": int(fields[12]) / TICKS_PER_SECOND}
    return counters, {"resident_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE"), "descriptors": descriptor_count}


def fetch_metrics(url: str, has_buckets: bool) -> tuple[Values, Values]:
    """Returns the counters and the gauges of a node, or none if it does not respond."""
    try:
        with urllib.request.urlopen(url, timeout=3) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}, {}
    counters: Values = {}
    gauges: Values = {}
    for line in lines:
        key, _, value = line.rpartition(" ")
        name = key.partition("{")[0]
        if name.startswith(METRIC_PREFIXES) and (has_buckets or not name.endswith("_bucket")):
            (counters if name.endswith(("_total", "_sum", "_count", "_bucket")) else gauges)[key] = float(value)
    return counters, gauges


def record_samples(
    path: pathlib.Path, roles: list[str], start_time: float, end_time: float, list_processes: collections.abc.Callable[[], dict[str, int]], metrics_urls: dict[str, str],
    is_stopping: threading.Event,
) -> None:
    """Samples from the Unix time start_time until end_time or is_stopping. list_processes returns the process IDs by name."""
    with gzip.open(path, "wt") as file:
        for index in range(int(end_time - start_time) // SAMPLE_INTERVAL_SECONDS + 1):
            if is_stopping.wait(max(start_time + index * SAMPLE_INTERVAL_SECONDS - time.time(), 0)):
                return
            sample_time = time.time() - start_time
            readings = [("machine", (read_machine_counters(), {"cores": float(os.cpu_count() or 1)}))]
            readings += [(name, read_process(process_id)) for name, process_id in list_processes().items()]
            readings += [(name, fetch_metrics(url, index % BUCKET_STRIDE == 0)) for name, url in metrics_urls.items()]
            counters = {f"{source} {key}": value for source, (values, _) in readings for key, value in values.items()}
            gauges = {f"{source} {key}": value for source, (_, values) in readings for key, value in values.items()}
            print(json.dumps({"time": sample_time, "roles": roles, "counters": counters, "gauges": gauges}), file=file)
