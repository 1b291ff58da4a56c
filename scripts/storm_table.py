#!/usr/bin/env python3
"""Prints where the machines of a storm spent their time, as Markdown tables, from the files of storm_samples.py."""

import argparse
import collections
import collections.abc
import dataclasses
import gzip
import json
import math
import pathlib
import re

import storm_samples

# A node has finished its share once it has delivered this fraction of all that it delivers.
FINISHED_FRACTION = 0.9999
DOWNLOADS = r'mtca_frontend_requests_total\{endpoint="cert\w*",status="200"\}'
CERTIFIED = "mtca_shard_certified_entries_total"


@dataclasses.dataclass
class Machine:
    """The samples of one machine. The keys of the dictionaries are a source and a quantity."""

    host: str
    role: str = ""
    seconds: float = 0
    # increases has the sum of each counter within the interval, and progress the increases of the deliveries at any time.
    increases: collections.defaultdict[tuple[str, str], float] = dataclasses.field(default_factory=lambda: collections.defaultdict(float))
    gauges: collections.defaultdict[tuple[str, str], list[float]] = dataclasses.field(default_factory=lambda: collections.defaultdict(list))
    progress: list[tuple[float, str, float]] = dataclasses.field(default_factory=list)

    def sum_increases(self, quantity_pattern: str, source_pattern: str = ".*") -> float:
        return sum(value for (source, quantity), value in self.increases.items() if re.fullmatch(source_pattern, source) and re.fullmatch(quantity_pattern, quantity))

    def get_core_count(self) -> float:
        return self.gauges["machine", "cores"][0]

    def divide_time(self) -> dict[str, float]:
        """Returns core-seconds by use. The network is interrupts and foreign processes, such as the tunnel of a virtual network."""
        user, system = self.sum_increases("user"), self.sum_increases("system")
        return {
            "Computing": user, "System calls": system, "Network": max(self.increases["machine", "busy"] - user - system, 0),
            "Disk": self.increases["machine", "io_wait"], "Withheld": self.increases["machine", "stolen"], "Idle": self.increases["machine", "idle"],
        }

    def describe_load(self) -> str:
        times = self.divide_time()
        total = sum(times.values()) or 1
        return f"{self.host}: {times['Idle'] / total:.0%} idle, {times['Withheld'] / total:.0%} withheld, {times['Disk'] / total:.0%} disk"


def read_machine(path: pathlib.Path, start_second: float, end_second: float) -> Machine:
    machine = Machine(path.name.removeprefix("samples-").removesuffix(".gz"))
    previous: dict[str, float] = {}
    previous_time = 0.0
    sampled_families: set[tuple[str, bool, bool]] = set()
    with gzip.open(path, "rt") as file:
        for sample in map(json.loads, file):
            is_measured = bool(previous) and start_second <= (previous_time + sample["time"]) / 2 <= end_second
            machine.role = "+".join(role for role in sample["roles"] if role != "source")
            machine.seconds += sample["time"] - previous_time if is_measured else 0
            for key, value in sample["counters"].items():
                source, _, quantity = key.partition(" ")
                earlier = previous.get(key, 0 if get_family(key) in sampled_families else value)
                increase = value - earlier if value >= earlier else value  # A restarted process counts from 0.
                if is_measured:
                    machine.increases[source, quantity] += increase
                if increase and (quantity == CERTIFIED or re.fullmatch(DOWNLOADS, quantity)):
                    machine.progress.append((sample["time"], get_group(source), increase))
            for key, value in sample["gauges"].items():
                source, _, quantity = key.partition(" ")
                if is_measured or source == "machine":
                    machine.gauges[source, quantity].append(value)
            previous |= sample["counters"]
            sampled_families |= set(map(get_family, sample["counters"]))
            previous_time = sample["time"]
    return machine


def get_family(key: str) -> tuple[str, bool, bool]:
    """Returns what the counters have in common that a sample has or lacks together. A new one of a sampled family started at 0.

    >>> get_family('frontend-1 mtca_wait_seconds_bucket{le="1"}'), get_family("frontend-1 user")
    (('frontend-1', True, True), ('frontend-1', False, False))
    """
    source, _, quantity = key.partition(" ")
    return source, quantity.startswith(storm_samples.METRIC_PREFIXES), "_bucket{" in quantity


def get_group(node: str) -> str:
    """Returns the shard of a shard's replica, or else node."""
    return node.rpartition("-")[0] if node.startswith("shard-") else node


def get_role(node: str) -> str:
    return re.sub(r"(-\d+)+$", "", node)


def print_table(title: str, header: list[str], rows: collections.abc.Iterable[list[str]]) -> None:
    print(f"\n### {title}\n\n| " + " | ".join(header) + " |\n|" + "---|" * len(header))
    for row in rows:
        print("| " + " | ".join(row) + " |")


def print_roles(machines: list[Machine]) -> None:
    certificate_count = sum(machine.sum_increases(DOWNLOADS) for machine in machines) or math.nan
    rows = []
    for role in dict.fromkeys(machine.role for machine in machines):
        members = [machine for machine in machines if machine.role == role]
        times = [machine.divide_time() for machine in members]
        totals = {use: sum(time[use] for time in times) for use in times[0]}
        idle_fractions = sorted(time["Idle"] / (sum(time.values()) or 1) for time in times)
        busy = totals["Computing"] + totals["System calls"] + totals["Network"]
        peak_bytes, peak_descriptors = (max((max(values) for machine in members for (_, quantity), values in machine.gauges.items() if quantity == name), default=0)
                                        for name in ("resident_bytes", "descriptors"))
        rows.append([
            role, f"{len(members)}, {sum(machine.get_core_count() for machine in members):.0f}", *(f"{total / (sum(totals.values()) or 1):.0%}" for total in totals.values()),
            f"{idle_fractions[0]:.0%} to {idle_fractions[-1]:.0%}", f"{1e6 * busy / certificate_count:.0f}", f"{peak_bytes / 2**20:.0f}", f"{peak_descriptors:.0f}",
        ])
    print_table("Machines", ["Role", "Machines, cores", *machines[0].divide_time(), "Idle of one", "Busy us per certificate", "Peak MiB", "Peak descriptors"], rows)


def compute_quantile(buckets: dict[float, float], quantile: float) -> float:
    """Interpolates within the cumulative buckets of a histogram."""
    rank, lower_bound, lower_count = quantile * buckets[math.inf], 0.0, 0.0
    for bound, count in sorted(buckets.items()):
        if count >= rank > lower_count:
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count)
        lower_bound, lower_count = bound, count
    return math.nan


def print_waits(machines: list[Machine]) -> None:
    sums: collections.defaultdict[tuple[str, str, str], float] = collections.defaultdict(float)
    buckets: collections.defaultdict[tuple[str, str], dict[float, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
    for machine in machines:
        for (source, quantity), increase in machine.increases.items():
            if match := re.fullmatch(r"mtca_(\w+)_seconds_(sum|count|bucket)(.*)", quantity):
                labels = dict(re.findall(r'(\w+)="([^"]*)"', match[3]))
                name = " ".join([match[1], *(value for label, value in labels.items() if label not in ("le", "shard"))])
                sums[get_role(source), name, match[2]] += increase
                if "le" in labels:
                    buckets[get_role(source), name][float(labels["le"])] += increase
    certificate_count = sum(machine.sum_increases(DOWNLOADS) for machine in machines) or math.nan
    rows = []
    for (role, name, kind), count in sorted(sums.items()):
        if kind == "count" and count and sums[role, name, "sum"] >= machines[0].seconds / 10:
            quantiles = [f"{1e3 * compute_quantile(buckets[role, name], quantile):.0f}" if (role, name) in buckets else "" for quantile in (0.5, 0.99)]
            rows.append([role, name, f"{count / certificate_count:.3g}", f"{1e3 * sums[role, name, 'sum'] / count:.1f}", *quantiles])
    print_table("Waits", ["Role", "Metric", "Per certificate", "Mean ms", "p50", "p99"], rows)


def find_finish_time(progress: list[tuple[float, float]]) -> float:
    remaining = FINISHED_FRACTION * sum(increase for _, increase in progress)
    for time, increase in sorted(progress):
        if (remaining := remaining - increase) <= 0:
            return time
    return math.nan


def print_tail(machines: list[Machine]) -> None:
    progress: collections.defaultdict[str, list[tuple[float, float]]] = collections.defaultdict(list)
    for machine in machines:
        for time, group, increase in machine.progress:
            progress[group].append((time, increase))
    rows = []
    for role in "frontend", "shard":
        if times := sorted(find_finish_time(increases) for group, increases in progress.items() if get_role(group) == role):
            rows.append([role, *(f"{times[math.ceil(quantile * len(times)) - 1]:.0f}" for quantile in (0.5, 0.9, 1))])
    print_table("Seconds until the last delivery", ["Role", "Half", "90%", "All"], rows)


def print_shards(machines: list[Machine]) -> None:
    rows = []
    for shard in {get_group(source) for machine in machines for source, _ in machine.increases if source.startswith("shard-")}:
        replicas, label = shard + r"-\d+", rf'\{{shard="{shard.removeprefix("shard-")}"\}}'
        certified = [machine.sum_increases(CERTIFIED, replicas) for machine in machines]
        refused, wait_seconds, call_seconds, call_count = (sum(machine.sum_increases("mtca_admission_window_" + name + label) for machine in machines)
                                                           for name in ("refused_total", "wait_seconds_sum", "call_seconds_sum", "call_seconds_count"))
        terms = [term for machine in machines for (source, quantity), values in machine.gauges.items() if quantity == "mtca_raft_term" and get_group(source) == shard for term in values]
        rows.append([shard, f"{sum(certified) / (machines[0].seconds or 1):.0f}", f"{refused:.0f}", f"{1e3 * wait_seconds / (call_count or 1):.0f}", f"{1e3 * call_seconds / (call_count or 1):.0f}",
                     str(len(set(terms) - {0})), machines[certified.index(max(certified))].describe_load()])
    print_table("Shards", ["Shard", "Certified/s", "Refused", "Window wait, ms", "CreateOrder, ms", "Terms", "Machine of its main leader"], sorted(rows, key=lambda row: int(row[1])))


def print_frontends(machines: list[Machine]) -> None:
    rows = []
    for machine in machines:
        for frontend in {source for source, _ in machine.increases if source.startswith("frontend-")}:
            wait_seconds, wait_count = (machine.sum_increases("mtca_admission_wait_seconds_" + kind, frontend) for kind in ("sum", "count"))
            rows.append([frontend, f"{machine.sum_increases(DOWNLOADS, frontend) / machine.seconds:.0f}", f"{machine.sum_increases('mtca_admission_refused_total.*', frontend):.0f}",
                         f"{1e3 * wait_seconds / (wait_count or 1):.0f}", f"{max(machine.gauges[frontend, 'process_open_fds'], default=0):.0f}", machine.describe_load()])
    print_table("Frontends", ["Frontend", "Delivered/s", "Refused", "Admission wait, ms", "Peak descriptors", "Machine"], sorted(rows, key=lambda row: int(row[1])))


def print_tables(paths: list[pathlib.Path], start_second: float, end_second: float) -> None:
    machines = [read_machine(path, start_second, end_second) for path in paths]
    machines = [machine for machine in machines if machine.seconds]  # The others' run ended before the interval.
    if not machines:
        return
    for print_section in print_roles, print_waits, print_tail, print_shards, print_frontends:
        print_section(machines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=pathlib.Path, nargs="+", help="the files samples-ADDRESS.gz that the step report of storm.py collects")
    parser.add_argument("--start", type=float, default=0, help="first second after the warm-up to include")
    parser.add_argument("--end", type=float, default=math.inf, help="last second to include")
    arguments = parser.parse_args()
    print_tables(arguments.samples, arguments.start, arguments.end)


if __name__ == "__main__":
    main()
