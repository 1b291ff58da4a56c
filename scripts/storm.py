#!/usr/bin/env python3
"""Runs the renewal storm on separate machines; see docs/development/load-testing.md.

Run each step on every machine, and wait for all of them before the next step. A machine does the part that its roles have.
The machines exchange files, test keys included, over plain HTTP, so use a private network.
"""

import argparse
import collections
import concurrent.futures
import datetime
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time
import urllib.request

import storm_samples
import storm_table

ROLES = ("source", "sequencer", "shard", "archive", "frontend", "reader", "mirror", "generator", "resolver", "auditor")
REPLICA_COUNT = 3
DOWNLOAD_TIMEOUT_SECONDS = 1800
# The samples continue while the last orders finish.
DRAIN_SECONDS = 20

# A node has the ports from its own on: internal RPC or a mirror's recording proxy, status, and public.
Node = collections.namedtuple("Node", "name group host port")


class Storm:
    """The placement of the nodes, which every machine derives from the same arguments, and the steps of one machine."""

    def __init__(self, arguments):
        self.arguments, self.host = arguments, arguments.host
        self.directory, self.output = arguments.directory.resolve(), arguments.directory.resolve() / "output"
        self.population, self.node_directory = self.directory / "population", self.directory / "nodes"
        self.output.mkdir(parents=True, exist_ok=True)
        self.hosts = read_machines(arguments.machines)
        self.file_port, self.dns_port, self.http01_port = range(arguments.base_port, arguments.base_port + 3)
        self.nodes = []
        self.simulator_ids = {}  # by command
        shard_hosts = self.hosts["shard"]
        self.shards = [f"shard-{number}" for number in range(1, (arguments.shards or len(shard_hosts)) + 1)]
        self.add_nodes("sequencer", self.hosts["sequencer"], "sequencer")
        for index, shard in enumerate(self.shards):
            self.add_nodes(shard, [shard_hosts[(index + offset) % len(shard_hosts)] for offset in range(REPLICA_COUNT)], shard)
        for prefix, role in ("wal-archive", "archive"), ("frontend", "frontend"), ("reader", "reader"), ("mirror", "mirror"):
            self.add_nodes(prefix, self.hosts[role], "")
        self.spare_frontends = self.list_nodes("frontend")[arguments.frontend_count:] if arguments.frontend_count else []
        self.local_nodes = [node for node in self.nodes if node.host == self.host]

    def add_nodes(self, prefix, hosts, group):
        for number, host in enumerate(hosts, 1):
            self.nodes.append(Node(f"{prefix}-{number}", group, host, self.arguments.base_port + 3 * (len(self.nodes) + 1)))

    def list_nodes(self, prefix):
        return [node for node in self.nodes if node.name.startswith(prefix + "-")]

    def divide_groups(self, hosts):
        """Returns the Raft groups of each of hosts. The first has the sequencer, and no shard if there are others."""
        groups = [["sequencer"]] + [[] for _ in hosts[1:]]
        for index, shard in enumerate(self.shards):
            groups[-1 - index % max(len(hosts) - 1, 1)].append(shard)
        return groups

    def format_cluster_file(self):
        def format_nodes(prefix, format_rest=lambda number, node: ""):
            members = [f'{{status_listen = "{n.host}:{n.port + 1}"{format_rest(number, n)}}}' for number, n in enumerate(self.list_nodes(prefix))]
            return "[" + ", ".join(members) + "]"

        def format_address(_, node):
            return f', address = "{node.host}:{node.port}"'

        def format_public(number, node):
            return format_address(number, node) + f', public_listen = "{node.host}:{node.port + 2}"'

        def format_archive(number, node):
            return format_address(number, node) + f", groups = {json.dumps(self.divide_groups(self.hosts['archive'])[number])}"

        def format_mirror(number, node):
            return f', id = "32473.2.{number + 1}", url = "http://{node.host}:{node.port}", public_listen = "{node.host}:{node.port + 2}"'

        generators = self.hosts["generator"]
        return f"""ca.id = "32473.1"
acme = {{url = "{self.get_acme_url()}", caa_identity = "heliotrope.test"}}
log.url = "{self.list_reader_urls()[0]}"
log.fallback_urls = {json.dumps(self.list_reader_urls()[1:])}
policy.allowed_suffixes = ["test"]
validation.resolvers = {json.dumps([f"{host}:{self.dns_port}" for host in self.hosts["resolver"] or generators])}
validation.allowed_ranges = {json.dumps([host + "/32" for host in generators])}
validation.http01_port = {self.http01_port}
rate_limits.accounts_per_address = {{count = 1_000_000_000, period_hours = 3}}
rate_limits.orders_per_account = {{count = 1_000_000_000, period_hours = 3}}
sequencer.landmark_interval = "{self.arguments.landmark_interval}"
sequencer.replicas = {format_nodes("sequencer", format_address)}
shards = [{", ".join(f"{{replicas = {format_nodes(shard, format_address)}}}" for shard in self.shards)}]
wal_archives = {format_nodes("wal-archive", format_archive)}
frontends = {format_nodes("frontend", format_public)}
readers = {format_nodes("reader", format_public)}
mirrors = {format_nodes("mirror", format_mirror)}
"""

    def get_acme_url(self):
        first = self.list_nodes("frontend")[0]
        return f"https://{first.host}:{first.port + 2}"

    def list_reader_urls(self):
        return [f"http://{node.host}:{node.port + 2}" for node in self.list_nodes("reader")]

    def run_simulator(self, *arguments, must_succeed=True):
        process = subprocess.Popen([self.arguments.programs / "mtca-sim", *map(str, arguments)])
        self.simulator_ids[arguments[0]] = process.pid
        if process.wait() and must_succeed:
            sys.exit(f"mtca-sim {arguments[0]} failed")

    def start_process(self, name, *command):
        """Starts a process that outlasts this step, unless the one of that name is running."""
        if not self.find_process(name):
            with open(self.output / f"{name}.log", "a") as log:
                process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            (self.directory / f"{name}.pid").write_text(f"{process.pid} {read_start_time(process.pid)}")

    def find_process(self, name):
        path = self.directory / f"{name}.pid"
        process_id, start_time = path.read_text().split() if path.exists() else (0, "")
        return int(process_id) if read_start_time(process_id) == start_time else None

    def stop_process(self, name, signal_number):
        if process_id := self.find_process(name):
            os.kill(process_id, signal_number)
        while self.find_process(name):
            time.sleep(0.05)

    def download_file(self, host, path, destination):
        """Copies path, which is relative to the directory of host, as soon as it exists."""
        deadline = time.monotonic() + DOWNLOAD_TIMEOUT_SECONDS
        destination.parent.mkdir(parents=True, exist_ok=True)
        partial = destination.with_name(destination.name + ".partial")
        while True:
            try:
                with urllib.request.urlopen(f"http://{host}:{self.file_port}/{path}", timeout=60) as response, open(partial, "wb") as file:
                    shutil.copyfileobj(response, file, 1 << 20)
                    if response.length:
                        raise ConnectionError(f"{response.length} bytes are missing")
                partial.chmod(0o600)
                return partial.rename(destination)
            except OSError as error:
                if time.monotonic() > deadline:
                    sys.exit(f"{path} of {host}: {error}")
                time.sleep(0.2)

    def download_json(self, host, path):
        return json.loads(self.download_file(host, path, self.directory / "download.json").read_text())

    def publish_file_list(self, name, root):
        """Lists [path, inode] for everything below root. A directory has inode 0."""
        entries = [[str(path.relative_to(root)), 0 if path.is_dir() else path.stat().st_ino] for path in sorted(root.rglob("*"))]
        (self.directory / "list.partial").write_text(json.dumps(entries))
        (self.directory / "list.partial").rename(self.directory / name)

    def serve_files(self):
        self.start_process("files", sys.executable, "-m", "http.server", "--bind", self.host, "--directory", self.directory, self.file_port)

    def populate(self):
        """Sources only: create the keys and the data of all nodes. The other machines need not exist yet."""
        sources = self.hosts["source"]
        if self.host not in sources:
            return
        self.serve_files()
        if self.host == sources[0]:
            (self.directory / "cluster.toml").write_text(self.format_cluster_file())
            self.run_simulator("populate", "--plan", "--cluster", self.directory / "cluster.toml", "--out", self.population, "--size", self.arguments.size)
            self.publish_file_list("plan.json", self.population)
        else:
            self.download_plan(self.population)
        self.run_simulator("populate", "--out", self.population, "--groups", ",".join(self.divide_groups(sources)[sources.index(self.host)]))
        self.publish_file_list("data.json", self.population)

    def download_plan(self, destination, is_needed=lambda path: True):
        for path, inode in self.download_json(self.hosts["source"][0], "plan.json"):
            if inode and is_needed(path):
                self.download_file(self.hosts["source"][0], f"population/{path}", destination / path)

    def fetch(self):
        """Copy the nodes' files. A file that several nodes share passes from each to the next, so a source sends it once."""
        self.serve_files()
        local_names, hosts = {node.name for node in self.local_nodes}, {node.name: node.host for node in self.nodes}
        self.download_plan(self.node_directory, lambda path: "/" not in path or path.split("/")[0] in local_names)
        downloads = []
        for source in self.hosts["source"]:
            previous_copies = {}  # by inode
            for path, inode in sorted(self.download_json(source, "data.json"), key=lambda entry: entry[1]):
                name, *rest = path.split("/")
                if rest[:1] != ["data"]:
                    continue
                if name in local_names and inode:
                    downloads.append((len(previous_copies), *previous_copies.get(inode, (source, f"population/{path}")), self.node_directory / path))
                elif name in local_names:
                    (self.node_directory / path).mkdir(parents=True, exist_ok=True)
                previous_copies[inode] = hosts[name], f"nodes/{path}"
        downloads.sort(key=lambda download: download[0])  # All machines use one order, so none waits for a later download.
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda download: self.download_file(*download[1:]), downloads))
        os.sync()

    def start_node(self, node):
        self.start_process(node.name, self.arguments.programs / "mtca", "serve", "--config", self.node_directory / node.name / "node.toml")

    def rename_histories(self, pattern):
        """Frees the names for a new process. The check needs the histories of earlier ones too."""
        for path in self.directory.glob(f"history/{pattern}"):
            path.rename(path.with_name(f"before-{time.time_ns()}-{path.name}"))

    def start(self):
        """Start the nodes that are not running, and wait until each is ready and its group's WAL archive is complete."""
        if self.host in self.hosts["resolver"]:
            self.start_process("resolver", self.arguments.programs / "mtca-sim", "resolve", f"--listen={self.host}:{self.dns_port}", "--generators", ",".join(self.hosts["generator"]))
        for node in self.local_nodes:
            self.start_node(node)
            if node.name.startswith("mirror") and not self.find_process(f"proxy-{node.name}"):
                self.rename_histories(f"{node.name}.*")
                self.start_process(f"proxy-{node.name}", self.arguments.programs / "mtca-sim", "record-mirror", "--name", node.name, "--history", self.directory / "history",
                                   "--listen", f"{node.host}:{node.port}", "--mirror", f"http://{node.host}:{node.port + 2}")
        for node in self.local_nodes:
            while not node.name.startswith("frontend"):  # A frontend waits for the generators' DNS servers.
                status = fetch_status(node)
                if status.get("ready") and (not status["leader"] or status["wal_archive"]["complete"]):
                    break
                if not self.find_process(node.name):
                    sys.exit(f"{node.name} has exited; see {self.output / node.name}.log")
                time.sleep(0.5)

    def run(self):
        """Offer the load from --start-at on, audit the log, inject the --kill faults, and sample each machine and node."""
        arguments, generators = self.arguments, self.hosts["generator"]
        start_time = arguments.start_at + arguments.warm_up
        for name in "load.json", "samples.gz":
            (self.directory / name).unlink(missing_ok=True)
        self.rename_histories("clients-*")
        tasks = [lambda: self.measure_machine(start_time, start_time + arguments.duration + DRAIN_SECONDS)]
        tasks += [lambda fault=fault: self.inject_fault(start_time, fault) for fault in arguments.kill]
        if self.host in generators:
            tasks.append(lambda: self.offer_load(generators.index(self.host)))
        if self.host in self.hosts["auditor"]:
            tasks.append(lambda: self.audit_log(start_time))
        with concurrent.futures.ThreadPoolExecutor(len(tasks)) as pool:
            list(pool.map(lambda task: task(), tasks))

    def offer_load(self, instance):
        arguments, generators = self.arguments, self.hosts["generator"]
        nodes = [node for node in self.nodes if node not in self.spare_frontends]
        flags = [f"--metrics={node.name}=http://{node.host}:{node.port + 1}/metrics" for node in nodes] if instance == 0 else []
        self.run_simulator(
            "load", "--storm-mix", "--renewal-fraction=1", "--population", self.node_directory, "--renewed-count", arguments.renewed_count,
            "--instance", instance, "--generators", ",".join(generators), "--rate", arguments.rate / len(generators), "--max-in-flight=100000",
            "--start-at", format_time(arguments.start_at), f"--warm-up={arguments.warm_up}s", f"--ramp={arguments.warm_up / 2}s", f"--duration={arguments.duration}s",
            "--directory", self.get_acme_url() + "/directory", "--frontends", ",".join(f"{node.host}:{node.port + 2}" for node in self.list_nodes("frontend") if node in nodes),
            "--tls-root", self.node_directory / "tls-root.pem", "--trust", self.node_directory / "trust.json", "--log-url", self.list_reader_urls()[0] + "/1",
            "--landmark-fraction=1", "--landmark-wait=0s", f"--http01-listen={self.host}:{self.http01_port}", f"--dns-listen={self.host}:{self.dns_port}",
            "--history", self.directory / "history", "--json", self.directory / "load.json", "--certificate-out", self.directory / "certificate.pem",
            *flags, *arguments.load_flag)

    def audit_log(self, start_time):
        trust, log_urls, client_rate = self.node_directory / "trust.json", [url + "/1" for url in self.list_reader_urls()], 200
        sleep_until(self.arguments.start_at)
        self.start_process("monitor", self.arguments.programs / "mtca", "monitor", "--trust", trust, "--state-dir", self.directory / "monitor", "--start-index", self.read_population_size())
        sleep_until(start_time)
        certificate = self.download_file(self.hosts["generator"][0], "certificate.pem", self.directory / "site.pem")
        self.run_simulator("clients", "--trust", trust, "--log-url", ",".join(log_urls), "--rate", client_rate, "--count", client_rate * self.arguments.duration, certificate)
        self.stop_process("monitor", signal.SIGTERM)

    def read_population_size(self):
        return json.loads((self.node_directory / "population.json").read_text())["size"]

    def inject_fault(self, start_time, fault):
        seconds, target = fault.split(":")
        sleep_until(start_time + float(seconds) - 1)  # All machines determine the leader before any of them kills it.
        for node in self.local_nodes:
            if node.name == target or node.group == target and fetch_status(node).get("leader"):
                sleep_until(start_time + float(seconds))
                self.stop_process(node.name, signal.SIGKILL)
                print(f"Killed {node.name} at second {seconds}", flush=True)
                time.sleep(self.arguments.restart_delay)
                return self.start_node(node)

    def list_processes(self):
        process_ids = {path.stem: self.find_process(path.stem) for path in self.directory.glob("*.pid")} | self.simulator_ids
        return {name: process_id for name, process_id in process_ids.items() if process_id}

    def measure_machine(self, start_time, end_time):
        metrics_urls = {node.name: f"http://{node.host}:{node.port + 1}/metrics" for node in self.local_nodes}
        partial = self.directory / "samples.partial"
        storm_samples.record_samples(partial, [role for role in ROLES if self.host in self.hosts[role]], start_time, end_time, self.list_processes, metrics_urls)
        partial.rename(self.directory / "samples.gz")

    def report(self):
        """First generator only: merge the generators' reports, and print where the machines' time went."""
        if self.host != self.hosts["generator"][0]:
            return
        reports = [self.download_file(host, "load.json", self.directory / f"load-{host}.json") for host in self.hosts["generator"]]
        self.run_simulator("merge", *reports, "--json", self.output / "storm.json")
        hosts = [node.host for node in self.nodes if node not in self.spare_frontends] + self.hosts["generator"] + self.hosts["resolver"] + self.hosts["auditor"]
        paths = [self.download_file(host, "samples.gz", self.output / f"samples-{host}.gz") for host in dict.fromkeys(hosts)]
        storm_table.print_tables(paths, 0, self.arguments.duration)

    def check(self):
        """Check each copy of the log on its own machine, and all histories on the first generator's. This ends the recording proxies."""
        copies = self.list_nodes("reader") + self.list_nodes("mirror")
        flags = ["--trust", self.node_directory / "trust.json", "--start-index", self.read_population_size(), "--reader", ",".join(self.list_reader_urls()), "--timeout=5m"]
        flags += [f"--mirror={node.name}=http://{node.host}:{node.port + 2}" for node in self.list_nodes("mirror")] + self.arguments.check_flag
        for number, node in enumerate(copies):
            if node.host == self.host and number > 0:
                self.run_simulator("check", *flags, "--copy", number, "--json", self.directory / f"check-{number}.json", must_succeed=False)
        for node in self.local_nodes:  # Only now, because a lagging mirror receives its checkpoint through its proxy.
            self.stop_process(f"proxy-{node.name}", signal.SIGTERM)
        self.publish_file_list("history.json", self.directory / "history")
        if self.host == self.hosts["generator"][0]:
            for host in set(self.hosts["generator"] + self.hosts["mirror"]) - {self.host}:
                for path, _ in self.download_json(host, "history.json"):
                    self.download_file(host, f"history/{path}", self.directory / "history" / path)
            self.run_simulator("check", *flags, "--copy=0", "--history", self.directory / "history", "--json", self.output / "check-0.json", must_succeed=False)
            summaries = [self.download_file(node.host, f"check-{number}.json", self.output / f"check-{number}.json") for number, node in enumerate(copies) if number > 0]
            self.run_simulator("check", "--complete", self.output / "check-0.json", *summaries)

    def stop(self):
        """End every process that the other steps have left."""
        for path in self.directory.glob("*.pid"):
            self.stop_process(path.stem, signal.SIGTERM)


def read_machines(path):
    """Returns the addresses by role. A line of the file is an IPv4 address and its roles."""
    hosts = {role: [] for role in ROLES}
    for host, *roles in filter(None, (line.partition("#")[0].split() for line in path.read_text(encoding="utf-8-sig").splitlines())):
        for role in roles:
            if role not in hosts:
                sys.exit(f"{path}: {host} has the role {role!r}, expected one of {', '.join(ROLES)}")
            hosts[role].append(host)
    for role, minimum in {"source": 1, "sequencer": 3, "shard": 3, "archive": 1, "frontend": 1, "reader": 1, "mirror": 5, "generator": 1}.items():
        if len(hosts[role]) < minimum:
            sys.exit(f"{path}: {len(hosts[role])} machines have the role {role}, expected at least {minimum}")
    return hosts


def read_start_time(process_id):
    """Returns what tells a process from a later one with its ID, or None if it has ended."""
    try:
        fields = pathlib.Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else fields[19]


def fetch_status(node):
    """Returns an empty status for a node that does not respond."""
    try:
        with urllib.request.urlopen(f"http://{node.host}:{node.port + 1}/status", timeout=5) as response:
            return json.load(response)
    except OSError:
        return {}


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat()


def sleep_until(seconds):
    time.sleep(max(seconds - time.time(), 0))


def main():
    steps = [Storm.populate, Storm.fetch, Storm.start, Storm.run, Storm.report, Storm.check, Storm.stop]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, fromfile_prefix_chars="@",
                                     epilog="steps:\n" + "\n".join(f"  {step.__name__:9}{step.__doc__}" for step in steps))
    parser.add_argument("step", choices=[step.__name__ for step in steps])
    parser.add_argument("--machines", type=pathlib.Path, required=True, help=f"a line for each machine: its IPv4 address, and some of {', '.join(ROLES)}")
    parser.add_argument("--host", required=True, help="this machine's address in that file")
    parser.add_argument("--directory", type=pathlib.Path, required=True, help="for this machine's data; logs and results go to its subdirectory output")
    parser.add_argument("--programs", type=pathlib.Path, default=pathlib.Path(__file__).resolve().parent.parent / "bin", help="directory of mtca and mtca-sim")
    parser.add_argument("--shards", type=int, help="number of shards, for all steps; default: one for each shard machine")
    parser.add_argument("--base-port", type=int, default=7000, help="first port, for all steps; each node takes 3")
    parser.add_argument("--size", type=int, default=40_000_000, help="populate: number of certificates")
    parser.add_argument("--landmark-interval", default="13m", help="populate: providers fetch the small forms after each landmark")
    parser.add_argument("--start-at", type=int, help="run: Unix time at which the warm-up starts")
    parser.add_argument("--warm-up", type=int, default=30, help="run: its seconds; the rate rises during the first half")
    parser.add_argument("--rate", type=float, default=50_000, help="run: orders per second of all generators")
    parser.add_argument("--frontend-count", type=int, help="run and report: use only this many frontends; the others' machines need not exist")
    parser.add_argument("--duration", type=int, default=785, help="run: seconds after the warm-up")
    parser.add_argument("--renewed-count", type=int, default=0, help="run: number of certificates that earlier runs have renewed")
    parser.add_argument("--kill", action="append", default=[], metavar="SECONDS:TARGET",
                        help="run: kill a node, or the leader of a group, this long after the warm-up")
    parser.add_argument("--restart-delay", type=int, default=30, help="run: seconds until it is started again")
    parser.add_argument("--load-flag", action="append", default=[], help="run: passed to mtca-sim load")
    parser.add_argument("--check-flag", action="append", default=[], help="check: passed to mtca-sim check")
    arguments = parser.parse_args()
    if arguments.step == "run" and not arguments.start_at:
        parser.error("run needs --start-at")
    getattr(Storm(arguments), arguments.step)()


if __name__ == "__main__":
    main()
