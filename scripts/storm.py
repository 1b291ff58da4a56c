#!/usr/bin/env python3
"""Runs the renewal storm on separate machines; see docs/development/load-testing.md.

Run each step on every machine that exists, in the background, and follow it with the step status. A machine does the part that its roles have.
The machines exchange files, test keys included, over plain HTTP, so use a private network.
"""

import argparse
import collections.abc
import concurrent.futures
import datetime
import errno
import functools
import hashlib
import json
import os
import pathlib
import resource
import shutil
import signal
import subprocess
import sys
import tarfile
import threading
import time
import typing
import urllib.request

import storm_outages
import storm_samples
import storm_table

ROLES = ("source", "sequencer", "shard", "archive", "frontend", "reader", "mirror", "generator", "resolver", "auditor")
REPLICA_COUNT = 3
MIRROR_QUORUM = 3
# The samples continue while the last orders finish.
DRAIN_SECONDS = 20
PROFILE_SECONDS = 15
# After this time without progress, the check reports a lagging mirror as a violation.
MIRROR_STALL_SECONDS = 300
# A generator needs about this many connections for each order per second, when the log stops for 10 s.
CONNECTIONS_PER_RATE = 10
# A generator that starts orders later than this takes a noticeable part of their 10 s.
MAX_LAG_SECONDS = 1

Task = collections.abc.Callable[[], object]


class StepError(Exception):
    """Ends a step with its message."""


class Node(typing.NamedTuple):
    """A node has the ports from its own on: internal RPC or a mirror's recording proxy, status, and public."""

    name: str
    group: str
    host: str
    port: int


class Storm:
    """The placement of the nodes, which every machine derives from the same arguments, and the steps of one machine."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.host: str = arguments.host
        self.directory: pathlib.Path = arguments.directory.resolve()
        self.output, self.history = self.directory / "output", self.directory / "history"
        self.population, self.node_directory = self.directory / "population", self.directory / "nodes"
        for directory in self.output, self.history, self.directory / "steps":
            directory.mkdir(parents=True, exist_ok=True)
        self.hosts = read_machines(arguments.machines)
        self.roles = [role for role in ROLES if self.host in self.hosts[role]]
        if not self.roles:
            sys.exit(f"--host {self.host} has no role in {arguments.machines}")
        self.file_port, self.dns_port, self.http01_port = range(arguments.base_port, arguments.base_port + 3)
        self.nodes: list[Node] = []
        self.simulators: dict[str, subprocess.Popen[bytes]] = {}  # by command
        self.is_stopping = threading.Event()
        self.activity = ""  # for the step status
        shard_hosts = self.hosts["shard"]
        self.shards = [f"shard-{number}" for number in range(1, (arguments.shards or len(shard_hosts)) + 1)]
        self.add_nodes("sequencer", self.hosts["sequencer"], "sequencer")
        for index, shard in enumerate(self.shards):
            self.add_nodes(shard, [shard_hosts[(index + offset) % len(shard_hosts)] for offset in range(REPLICA_COUNT)], shard)
        for prefix, role in ("wal-archive", "archive"), ("frontend", "frontend"), ("reader", "reader"), ("mirror", "mirror"):
            self.add_nodes(prefix, self.hosts[role], "")
        spare_frontends = self.list_nodes("frontend")[arguments.frontend_count:] if arguments.frontend_count else []
        self.used_nodes = [node for node in self.nodes if node not in spare_frontends]
        self.local_nodes = [node for node in self.used_nodes if node.host == self.host]

    def add_nodes(self, prefix: str, hosts: list[str], group: str) -> None:
        for number, host in enumerate(hosts, 1):
            self.nodes.append(Node(f"{prefix}-{number}", group, host, self.arguments.base_port + 3 * (len(self.nodes) + 1)))

    def list_nodes(self, prefix: str) -> list[Node]:
        return [node for node in self.nodes if node.name.startswith(prefix + "-")]

    def divide_groups(self, hosts: list[str]) -> list[list[str]]:
        """Returns the Raft groups of each of hosts. The first has the sequencer, and no shard if there are others."""
        groups = [["sequencer"]] + [[] for _ in hosts[1:]]
        for index, shard in enumerate(self.shards):
            groups[-1 - index % max(len(hosts) - 1, 1)].append(shard)
        return groups

    def format_cluster_file(self) -> str:
        def format_nodes(prefix: str, format_rest: collections.abc.Callable[[int, Node], str]) -> str:
            members = [f'{{status_listen = "{n.host}:{n.port + 1}"{format_rest(number, n)}}}' for number, n in enumerate(self.list_nodes(prefix))]
            return "[" + ", ".join(members) + "]"

        def format_address(_: int, node: Node) -> str:
            return f', address = "{node.host}:{node.port}"'

        def format_public(number: int, node: Node) -> str:
            return format_address(number, node) + f', public_listen = "{node.host}:{node.port + 2}"'

        def format_archive(number: int, node: Node) -> str:
            return format_address(number, node) + f", groups = {json.dumps(self.divide_groups(self.hosts['archive'])[number])}"

        def format_mirror(number: int, node: Node) -> str:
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

    def get_acme_url(self) -> str:
        first = self.list_nodes("frontend")[0]
        return f"https://{first.host}:{first.port + 2}"

    def list_reader_urls(self) -> list[str]:
        return [f"http://{node.host}:{node.port + 2}" for node in self.list_nodes("reader")]

    def perform_step(self, step: str) -> None:
        """Runs step, and publishes its state each second, from which the other machines tell whether to keep waiting for its files."""
        earlier = self.read_step_state(step)
        if earlier.get("state") == "running":
            sys.exit(f"{step} is already running as process {earlier['process_id']}")
        if earlier.get("state") == "done" and step in ("populate", "fetch"):  # A repetition would overwrite the nodes' data.
            return
        start_time, has_ended = time.time(), threading.Event()

        def publish_state(state: str) -> None:
            write_json(self.directory / "steps" / f"{step}.json", {
                "state": state, "activity": self.activity, "start_time": start_time, "time": time.time(), "process_id": os.getpid(), "process_start": read_start_time(os.getpid()),
            })

        def publish_heartbeats() -> None:
            while not has_ended.wait(1):
                publish_state("running")

        publish_state("running")
        heartbeats = threading.Thread(target=publish_heartbeats)
        heartbeats.start()
        for signal_number in signal.SIGINT, signal.SIGTERM:
            signal.signal(signal_number, lambda *_: self.abort_step())
        state = "failed"
        try:
            self.start_process("files", sys.executable, "-m", "http.server", "--bind", self.host, "--directory", self.directory, self.file_port)
            getattr(self, step)()
            self.sleep_for(0)
            state, self.activity = "done", ""
        except (StepError, OSError) as error:
            self.activity = str(error)
            sys.exit(f"{step} failed on {self.host}: {error}")
        finally:
            has_ended.set()
            heartbeats.join()
            publish_state(state)

    def read_step_state(self, step: str) -> dict[str, typing.Any]:
        path = self.directory / "steps" / f"{step}.json"
        state: dict[str, typing.Any] = json.loads(path.read_text()) if path.exists() else {}
        if state.get("state") == "running" and read_start_time(state["process_id"]) != state["process_start"]:
            state["state"] = "killed"
        return state

    def abort_step(self) -> None:
        """Ends every wait of this step. A generator still writes its report."""
        if not self.is_stopping.is_set():
            self.is_stopping.set()
            for process in list(self.simulators.values()):
                process.terminate()

    def sleep_for(self, seconds: float) -> None:
        if self.is_stopping.wait(max(seconds, 0)):
            raise StepError("the step was stopped")

    def sleep_until(self, unix_time: float) -> None:
        self.sleep_for(unix_time - time.time())

    def run_tasks(self, tasks: list[Task], thread_count: int = 8) -> None:
        """Runs tasks concurrently. The first failure ends the others."""
        with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
            for future in concurrent.futures.as_completed([pool.submit(task) for task in tasks]):
                if error := future.exception():
                    self.abort_step()
                    raise error

    def run_simulator(self, command: str, *arguments: object, must_succeed: bool = True) -> None:
        self.sleep_for(0)
        process = subprocess.Popen([self.arguments.programs / "mtca-sim", command, *map(str, arguments)], stderr=subprocess.PIPE)
        self.simulators[command] = process
        last_line = ""
        for line in process.stderr or []:
            print(last_line := line.decode(errors="replace").rstrip(), file=sys.stderr, flush=True)
            self.activity = last_line
        if process.wait() and must_succeed:
            raise StepError(f"mtca-sim {command} failed: {last_line}")

    def start_process(self, name: str, *command: object) -> None:
        """Starts a process that outlasts this step, unless the one of that name is running."""
        if not self.find_process(name):
            with open(self.output / f"{name}.log", "a") as log:
                process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            (self.directory / f"{name}.pid").write_text(f"{process.pid} {read_start_time(process.pid)}")

    def find_process(self, name: str) -> int | None:
        path = self.directory / f"{name}.pid"
        fields = path.read_text().split() if path.exists() else []
        return int(fields[0]) if fields and read_start_time(int(fields[0])) == fields[1] else None

    def require_process(self, name: str) -> None:
        if not self.find_process(name):
            raise StepError(f"{name} is not running; its log ends with {read_last_lines(self.output / f'{name}.log')[-1:]}")

    def stop_process(self, name: str, signal_number: int) -> None:
        deadline = time.monotonic() + self.arguments.peer_timeout
        if process_id := self.find_process(name):
            os.kill(process_id, signal_number)
        while process_id := self.find_process(name):
            if time.monotonic() > deadline:
                os.kill(process_id, signal.SIGKILL)
            time.sleep(0.05)

    def download_file(self, host: str, path: str, destination: pathlib.Path, step: str) -> pathlib.Path:
        """Copies path, which is relative to the directory of host. It waits for it only while host runs step, which writes it."""
        destination.parent.mkdir(parents=True, exist_ok=True)
        partial = destination.with_name(destination.name + ".partial")
        peer_state: dict[str, typing.Any] = {}
        change_time = time.monotonic()
        while True:
            self.sleep_for(0)
            self.activity = f"downloading {path} of {host}"
            try:
                with urllib.request.urlopen(f"http://{host}:{self.file_port}/{path}", timeout=self.arguments.peer_timeout) as response, open(partial, "wb") as file:
                    shutil.copyfileobj(response, file, 1 << 20)
                    if response.length:
                        raise ConnectionError(f"{response.length} bytes are missing")
                partial.chmod(0o600)
                return partial.rename(destination)
            except OSError as error:
                if error.errno == errno.ENOSPC:
                    raise
                state = fetch_json(f"http://{host}:{self.file_port}/steps/{step}.json")
                if state and state != peer_state:
                    peer_state, change_time = state, time.monotonic()
                if time.monotonic() - change_time > self.arguments.peer_timeout:
                    raise StepError(f"{path} of {host}: {error}; its step {step} is {peer_state.get('state', 'unknown')}: {peer_state.get('activity', '')}") from error
                self.sleep_for(0.2)

    def download_json(self, host: str, path: str, step: str) -> typing.Any:
        return json.loads(self.download_file(host, path, self.directory / "downloads" / host / path, step).read_text())

    def publish_file_list(self, name: str, root: pathlib.Path) -> None:
        """Lists [path, inode, size] for everything below root. A directory has inode 0."""
        write_json(self.directory / name, [[str(path.relative_to(root)), 0 if path.is_dir() else path.stat().st_ino, path.stat().st_size] for path in sorted(root.rglob("*"))])

    def populate(self) -> None:
        """Sources only: create the keys and the data of all nodes. The other machines need not exist yet."""
        sources = self.hosts["source"]
        if self.host not in sources:
            return
        if self.host == sources[0]:
            (self.directory / "cluster.toml").write_text(self.format_cluster_file())
            self.run_simulator("populate", "--plan", "--cluster", self.directory / "cluster.toml", "--out", self.population, "--size", self.arguments.size)
            with tarfile.open(self.directory / "plan.partial", "w") as plan:
                plan.add(self.population, ".")
            (self.directory / "plan.partial").rename(self.directory / "plan.tar")
        else:
            self.download_plan(sources[0], "populate", self.population)
        self.run_simulator("populate", "--out", self.population, "--groups", ",".join(self.divide_groups(sources)[sources.index(self.host)]))
        self.publish_file_list("data.json", self.population)

    def download_plan(self, host: str, step: str, destination: pathlib.Path) -> None:
        path = self.directory / "plan.tar"
        if not path.exists():
            self.download_file(host, path.name, path, step)
        destination.mkdir(exist_ok=True)
        subprocess.run(["tar", "-xf", path, "-C", destination], check=True)

    def fetch(self) -> None:
        """Copy the nodes' files. Only sequencer, shard, reader and mirror machines need the sources; they must run it together."""
        distributor = self.hosts["sequencer"][0]  # It outlasts the sources.
        if self.host == distributor:
            self.download_plan(self.hosts["source"][0], "populate", self.node_directory)
        else:
            self.download_plan(distributor, "fetch", self.node_directory)
        local_names, hosts = {node.name for node in self.local_nodes}, {node.name: node.host for node in self.nodes}
        local_groups = {"sequencer" if node.name.startswith(("reader", "mirror")) else node.group for node in self.local_nodes}
        downloads, total_size = [], 0
        for source, groups in zip(self.hosts["source"], self.divide_groups(self.hosts["source"])):
            if local_groups.isdisjoint(groups):
                continue
            # A file that several nodes share passes from each to the next, so a source sends it once.
            previous_copies: dict[int, tuple[str, str]] = {}  # by inode
            for path, inode, size in sorted(self.download_json(source, "data.json", "populate"), key=lambda entry: entry[1]):
                name, *rest = path.split("/")
                if rest[:1] != ["data"]:
                    continue
                if name in local_names and inode:
                    download = functools.partial(self.download_file, *previous_copies.get(inode, (source, f"population/{path}")), self.node_directory / path, "fetch")
                    downloads.append((len(previous_copies), download))
                    total_size += size
                elif name in local_names:
                    (self.node_directory / path).mkdir(parents=True, exist_ok=True)
                previous_copies[inode] = hosts[name], f"nodes/{path}"
        if total_size > (free_size := shutil.disk_usage(self.directory).free):
            raise StepError(f"the nodes' files have {total_size >> 20} MiB, but {self.directory} has only {free_size >> 20} MiB free")
        downloads.sort(key=lambda download: download[0])  # All machines use one order, so none waits for a later download.
        self.run_tasks([download for _, download in downloads])
        self.activity = "syncing"
        os.sync()

    def start_node(self, node: Node) -> None:
        self.start_process(node.name, self.arguments.programs / "mtca", "serve", "--config", self.node_directory / node.name / "node.toml")

    def rename_histories(self, pattern: str) -> None:
        """Frees the names for a new process. The check needs the histories of earlier ones too."""
        for path in self.history.glob(pattern):
            path.rename(path.with_name(f"before-{time.time_ns()}-{path.name}"))

    def require_step(self, step: str) -> None:
        if (state := self.read_step_state(step).get("state", "not started")) != "done":
            raise StepError(f"the step {step} is {state}, expected done")

    def start(self) -> None:
        """Start the nodes that are not running, and wait until each is ready and its group's WAL archive is complete."""
        self.require_step("fetch")
        if "resolver" in self.roles:
            self.start_process("resolver", self.arguments.programs / "mtca-sim", "resolve", f"--listen={self.host}:{self.dns_port}", "--generators", ",".join(self.hosts["generator"]))
        for node in self.local_nodes:
            self.start_node(node)
            if node.name.startswith("mirror") and not self.find_process(f"proxy-{node.name}"):
                self.rename_histories(f"{node.name}.*")
                self.start_process(f"proxy-{node.name}", self.arguments.programs / "mtca-sim", "record-mirror", "--name", node.name, "--history", self.history,
                                   "--listen", f"{node.host}:{node.port}", "--mirror", f"http://{node.host}:{node.port + 2}")
        deadline = time.monotonic() + self.arguments.start_timeout
        for node in self.local_nodes:
            while problem := self.find_start_problem(node):
                self.activity = problem
                self.require_process(node.name)
                if time.monotonic() > deadline:
                    raise StepError(f"after --start-timeout {self.arguments.start_timeout}, {problem}")
                self.sleep_for(0.5)

    def find_start_problem(self, node: Node) -> str:
        """Returns why node cannot serve the load, or nothing."""
        status = fetch_status(node)
        if not status:
            return f"{node.name} does not respond"
        if not status["ready"] and (self.hosts["resolver"] or not node.name.startswith("frontend")):  # Otherwise a frontend waits for the generators' DNS servers.
            return f"{node.name} is not ready; its log ends with {read_last_lines(self.output / f'{node.name}.log')[-1:]}"
        replicas = [fetch_status(replica) for replica in self.nodes if node.group and replica.group == node.group]
        if replicas and not any(replica.get("leader") and replica["wal_archive"]["complete"] for replica in replicas):
            return f"{node.group} has no leader with a complete WAL archive"
        return ""

    def run(self) -> None:
        """Offer the load from --start-at on, audit the log, inject the --kill faults, and measure each machine, node and cut of the mirrors."""
        arguments = self.arguments
        for name in "load.json", "samples.gz", "cuts.json", "history-of-run.json":
            (self.directory / name).unlink(missing_ok=True)
        if self.roles == ["source"]:
            return
        self.check_run_conditions()
        start_time = arguments.start_at + arguments.warm_up
        end_time = start_time + arguments.duration + DRAIN_SECONDS
        tasks: list[Task] = [lambda: self.measure_machine(start_time, end_time)]
        tasks += [functools.partial(self.inject_fault, start_time, *fault) for fault in arguments.kill]
        tasks += [functools.partial(self.record_profile, node, start_time, second) for second in arguments.profile for node in self.local_nodes]
        if "generator" in self.roles:
            tasks.append(self.offer_load)
        if "auditor" in self.roles:
            tasks.append(lambda: self.audit_log(start_time))
        if "sequencer" in self.roles:
            mirrors = [(node.host, node.port) for node in self.list_nodes("mirror")]
            tasks.append(lambda: write_json(self.directory / "cuts.json", storm_outages.measure_cuts(mirrors, end_time, self.is_stopping)))
        self.run_tasks(tasks, len(tasks))
        for node in self.local_nodes:
            self.require_process(node.name)

    def check_run_conditions(self) -> None:
        arguments = self.arguments
        self.require_step("start")
        if time.time() > arguments.start_at:
            raise StepError(f"--start-at {arguments.start_at} has passed")
        for _, target in arguments.kill:
            if not any(target in (node.name, node.group) for node in self.used_nodes):
                raise StepError(f"--kill names {target!r}, which is no node or group")
        for name in [node.name for node in self.local_nodes] + ["resolver"] * ("resolver" in self.roles):
            self.require_process(name)
        if "generator" not in self.roles:
            return
        if not arguments.renewed_count and (self.directory / "certificate.pem").exists():
            raise StepError("an earlier run has renewed certificates, so --renewed-count must be at least its rate times its warm-up and duration")
        max_rate = resource.getrlimit(resource.RLIMIT_NOFILE)[1] * 0.8 / CONNECTIONS_PER_RATE * len(self.hosts["generator"])
        if arguments.rate > max_rate:
            print(f"Warning: above --rate {max_rate:.0f}, the generators lack the file descriptors for a stall of 10 s", file=sys.stderr, flush=True)

    def offer_load(self) -> None:
        arguments, generators = self.arguments, self.hosts["generator"]
        instance = generators.index(self.host)
        flags = [f"--metrics={node.name}=http://{node.host}:{node.port + 1}/metrics" for node in self.used_nodes] if instance == 0 else []
        if instance == 1 and arguments.profile:
            flags.append(f"--profile-nodes={self.output}")
        frontends = [f"{node.host}:{node.port + 2}" for node in self.list_nodes("frontend") if node in self.used_nodes]
        self.rename_histories("clients-*")
        try:
            self.run_simulator(
                "load", "--storm-mix", "--renewal-fraction", arguments.renewal_fraction, "--population", self.node_directory, "--renewed-count", arguments.renewed_count,
                "--instance", instance, "--generators", ",".join(generators), "--rate", arguments.rate / len(generators), "--max-in-flight=100000",
                "--start-at", format_time(arguments.start_at), f"--warm-up={arguments.warm_up}s", f"--ramp={arguments.warm_up / 2}s", f"--duration={arguments.duration}s",
                "--directory", self.get_acme_url() + "/directory", "--frontends", ",".join(frontends),
                "--tls-root", self.node_directory / "tls-root.pem", "--trust", self.node_directory / "trust.json", "--log-url", self.list_reader_urls()[0] + "/1",
                "--landmark-fraction=1", "--landmark-wait=0s", f"--http01-listen={self.host}:{self.http01_port}", f"--dns-listen={self.host}:{self.dns_port}",
                "--history", self.history, "--json", self.directory / "load.partial", "--certificate-out", self.directory / "certificate.pem",
                *flags, *arguments.load_flag)
        finally:
            if (self.directory / "load.partial").exists():  # The auditor may be waiting for the report.
                (self.directory / "load.partial").rename(self.directory / "load.json")
            self.publish_file_list("history-of-run.json", self.history)

    def audit_log(self, start_time: float) -> None:
        trust, log_urls, client_rate = self.node_directory / "trust.json", [url + "/1" for url in self.list_reader_urls()], 200
        self.sleep_until(self.arguments.start_at)
        self.start_process("monitor", self.arguments.programs / "mtca", "monitor", "--trust", trust, "--state-dir", self.directory / "monitor", "--start-index", self.read_population_size())
        try:
            self.sleep_until(start_time)
            certificate = self.download_file(self.hosts["generator"][0], "certificate.pem", self.directory / "site.pem", "run")
            self.run_simulator("clients", "--trust", trust, "--log-url", ",".join(log_urls), "--rate", client_rate, "--count", client_rate * self.arguments.duration, certificate)
            self.require_process("monitor")
        finally:
            self.stop_process("monitor", signal.SIGTERM)

    def read_population_size(self) -> int:
        return int(json.loads((self.node_directory / "population.json").read_text())["size"])

    def inject_fault(self, start_time: float, second: float, target: str) -> None:
        self.sleep_until(start_time + second - 1)  # All machines determine the leader before any of them kills it.
        for node in self.local_nodes:
            if node.name == target or node.group == target and fetch_status(node).get("leader"):
                self.sleep_until(start_time + second)
                self.stop_process(node.name, signal.SIGKILL)
                print(f"Killed {node.name} at second {second:g}", flush=True)
                self.is_stopping.wait(self.arguments.restart_delay)
                self.start_node(node)
                return

    def record_profile(self, node: Node, start_time: float, second: int) -> None:
        self.sleep_until(start_time + second)
        try:
            with urllib.request.urlopen(f"http://{node.host}:{node.port + 1}/debug/pprof/profile?seconds={PROFILE_SECONDS}", timeout=2 * PROFILE_SECONDS) as response:
                (self.output / f"{node.name}-at-{second}.pprof").write_bytes(response.read())
        except OSError as error:
            print(f"{node.name} has no profile of second {second}: {error}", file=sys.stderr, flush=True)

    def list_processes(self) -> dict[str, int]:
        process_ids = {path.stem: self.find_process(path.stem) for path in self.directory.glob("*.pid")} | {name: process.pid for name, process in list(self.simulators.items())}
        return {name: process_id for name, process_id in process_ids.items() if process_id}

    def measure_machine(self, start_time: float, end_time: float) -> None:
        metrics_urls = {node.name: f"http://{node.host}:{node.port + 1}/metrics" for node in self.local_nodes}
        partial = self.directory / "samples.partial"
        storm_samples.record_samples(partial, self.roles, start_time, end_time, self.list_processes, metrics_urls, self.is_stopping)
        partial.rename(self.directory / "samples.gz")

    def download_histories(self, host: str, step: str) -> None:
        for path, _, _ in self.download_json(host, f"history-of-{step}.json", step) if host != self.host else []:
            self.download_file(host, f"history/{path}", self.history / path, step)

    def report(self) -> None:
        """First auditor only: collect the run's results, and print them. The check then needs no generator, resolver or frontend."""
        if self.host != self.hosts["auditor"][0]:
            return
        generators, missing = self.hosts["generator"], []
        hosts = dict.fromkeys([node.host for node in self.used_nodes] + generators + self.hosts["resolver"] + self.hosts["auditor"])

        def collect_results(host: str) -> None:
            """A lost machine must not cost the results of the others."""
            try:
                for name in ["samples.gz"] + ["load.json"] * (host in generators) + ["cuts.json"] * (host in self.hosts["sequencer"]):
                    self.download_file(host, name, self.output / "machines" / name.replace(".", f"-{host}."), "run")
                if host in generators:
                    self.download_histories(host, "run")
            except StepError as error:
                missing.append(str(error))

        shutil.rmtree(self.output / "machines", ignore_errors=True)
        self.run_tasks([functools.partial(collect_results, host) for host in hosts], len(hosts))
        reports = sorted(self.output.glob("machines/load-*.json"))
        self.run_simulator("merge", *reports, "--json", self.output / "storm.json")
        self.activity = f"collected the results of {len(hosts) - len(missing)} of {len(hosts)} machines; computing the tables"
        storm_table.print_tables(sorted(self.output.glob("machines/samples-*.gz")), 0, self.arguments.duration)
        print_generators(reports)
        print("\nThe monitor's last lines:", *read_last_lines(self.output / "monitor.log")[-12:], sep="\n")
        if missing:
            raise StepError("results are missing: " + "; ".join(missing))
        cuts = [json.loads(path.read_text()) for path in self.output.glob("machines/cuts-*.json")]
        for start_time, end_time in storm_outages.find_outages(cuts, MIRROR_QUORUM):
            interval = f"{format_time(start_time)}/{format_time(end_time)}"
            (self.output / f"outage-{start_time:.0f}.txt").write_text(interval)
            print(f"No quorum of mirrors was reachable for {end_time - start_time:.1f} s: {interval}")

    def check(self) -> None:
        """Check each copy of the log on its own machine, and all histories on the first auditor's. This ends the recording proxies."""
        copies, is_auditor = self.list_nodes("reader") + self.list_nodes("mirror"), self.host == self.hosts["auditor"][0]
        if is_auditor:
            self.require_step("report")
        elif not any(node.host == self.host for node in copies):
            return
        for path in self.directory.glob("check-*.json"):
            path.unlink()
        flags = ["--trust", self.node_directory / "trust.json", "--start-index", self.read_population_size(), "--reader", ",".join(self.list_reader_urls()), "--timeout=5m"]
        flags += [f"--mirror={node.name}=http://{node.host}:{node.port + 2}" for node in self.list_nodes("mirror")] + self.arguments.check_flag
        self.wait_for_mirrors()
        self.activity = "checking"
        if "mirror" in self.roles:
            for node in self.local_nodes:
                self.stop_process(f"proxy-{node.name}", signal.SIGTERM)
            self.publish_file_list("history-of-check.json", self.history)
        for number, node in enumerate(copies):
            if node.host == self.host and number > 0:
                self.run_simulator("check", *flags, "--copy", number, "--json", self.directory / f"check-{number}.json", must_succeed=False)
        if is_auditor:
            self.run_tasks([functools.partial(self.download_histories, host, "check") for host in set(self.hosts["mirror"])])
            flags += [f"--outage={path.read_text()}" for path in self.output.glob("outage-*.txt")]
            self.activity = "checking"
            self.run_simulator("check", *flags, "--copy=0", "--history", self.history, "--json", self.output / "check-0.json", must_succeed=False)
            summaries = [self.download_file(node.host, f"check-{number}.json", self.output / f"check-{number}.json", "check") for number, node in enumerate(copies) if number > 0]
            self.run_simulator("check", "--complete", self.output / "check-0.json", *summaries)

    def wait_for_mirrors(self) -> None:
        """Returns when the mirrors have the readers' checkpoint, which they receive through their proxies, or have stopped advancing."""
        origin, final_size = fetch_checkpoint(self.list_reader_urls()[0] + "/1")
        for node in self.list_nodes("mirror"):
            url, size, change_time = f"http://{node.host}:{node.port + 2}/{hashlib.sha256(origin).hexdigest()}", 0, time.monotonic()
            while size < final_size and time.monotonic() - change_time < MIRROR_STALL_SECONDS:
                self.sleep_for(0.5)
                if (new_size := fetch_checkpoint(url)[1]) != size:
                    size, change_time = new_size, time.monotonic()
                self.activity = f"{node.name} is {final_size - size} entries behind"

    def status(self) -> None:
        """Print one line: the state of this machine's latest step, and the processes that have ended."""
        states = {path.stem: self.read_step_state(path.stem) for path in self.directory.glob("steps/*.json")}
        if not states:
            print("no step has started")
            return
        step, state = max(states.items(), key=lambda item: item[1]["start_time"])
        ended = [f"; {node.name} is down" for node in self.local_nodes if "start" in states and not self.find_process(node.name)]
        print(f"{step} {state['state']}, {state['time'] - state['start_time']:.0f} s: {' '.join(state['activity'].split())}" + "".join(ended))

    def abort(self) -> None:
        """End the running step, and leave the nodes up. An aborted run still has its results."""
        for path in self.directory.glob("steps/*.json"):
            if (state := self.read_step_state(path.stem))["state"] == "running":
                os.kill(state["process_id"], signal.SIGTERM)

    def stop(self) -> None:
        """End every process that the other steps have left."""
        self.abort()
        for path in self.directory.glob("*.pid"):
            self.stop_process(path.stem, signal.SIGTERM)


def print_generators(report_paths: list[pathlib.Path]) -> None:
    """Prints whether the generators kept up. Otherwise the run's misses are not all the CA's."""
    rows, late_count = [], 0
    for path in report_paths:
        report = json.loads(path.read_text())
        summary, late_second_count = report["summary"], sum(second["generator_lag_seconds"] > MAX_LAG_SECONDS for second in report["timeline"])
        late_count += bool(summary["generator_misses"] or late_second_count)
        rows.append([path.stem.removeprefix("load-"), f"{summary['fraction_within_10_seconds']:.2%}", str(summary["generator_misses"]),
                     f"{summary['generator_lag_seconds']:.2f}", str(late_second_count)])
    storm_table.print_table("Generators", ["Generator", "Within 10 s", "Dropped", "Longest lag, s", f"Seconds with a lag over {MAX_LAG_SECONDS} s"], rows)
    print(f"\n{late_count} of {len(rows)} generators dropped orders or lagged by more than {MAX_LAG_SECONDS} s.")


def read_machines(path: pathlib.Path) -> dict[str, list[str]]:
    """Returns the addresses by role. A line of the file is an IPv4 address and its roles."""
    hosts: dict[str, list[str]] = {role: [] for role in ROLES}
    for host, *roles in filter(None, (line.partition("#")[0].split() for line in path.read_text(encoding="utf-8-sig").splitlines())):
        for role in roles:
            if role not in hosts:
                sys.exit(f"{path}: {host} has the role {role!r}, expected one of {', '.join(ROLES)}")
            hosts[role].append(host)
    for role, minimum in {"source": 1, "sequencer": 3, "shard": 3, "archive": 1, "frontend": 1, "reader": 1, "mirror": 5, "generator": 1, "auditor": 1}.items():
        if len(hosts[role]) < minimum:
            sys.exit(f"{path}: {len(hosts[role])} machines have the role {role}, expected at least {minimum}")
    return hosts


def read_start_time(process_id: int) -> str | None:
    """Returns what tells a process from a later one with its ID, or None if it has ended."""
    try:
        fields = pathlib.Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else fields[19]


def read_last_lines(path: pathlib.Path) -> list[str]:
    if not path.exists():
        return []
    with open(path, "rb") as file:
        file.seek(max(path.stat().st_size - 4096, 0))
        return file.read().decode(errors="replace").splitlines()


def write_json(path: pathlib.Path, value: object) -> None:
    """A concurrent download gets the old or the new file."""
    partial = path.with_suffix(".partial")
    partial.write_text(json.dumps(value))
    partial.rename(path)


def fetch_json(url: str) -> dict[str, typing.Any]:
    """Returns an empty object if url does not respond."""
    try:
        with urllib.request.urlopen(url, timeout=5) as response:
            return dict(json.load(response))
    except OSError:
        return {}


def fetch_status(node: Node) -> dict[str, typing.Any]:
    return fetch_json(f"http://{node.host}:{node.port + 1}/status")


def fetch_checkpoint(log_url: str) -> tuple[bytes, int]:
    """Returns the origin and the size, without verifying them."""
    with urllib.request.urlopen(log_url + "/checkpoint", timeout=60) as response:
        origin, size = response.read().splitlines()[:2]
    return origin, int(size)


def format_time(seconds: float) -> str:
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat()


def parse_fault(text: str) -> tuple[float, str]:
    second, target = text.split(":")
    return float(second), target


def main() -> None:
    recorded_steps = [Storm.populate, Storm.fetch, Storm.start, Storm.run, Storm.report, Storm.check]
    steps = [*recorded_steps, Storm.status, Storm.abort, Storm.stop]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, fromfile_prefix_chars="@",
                                     epilog="steps:\n" + "\n".join(f"  {step.__name__:9}{step.__doc__}" for step in steps))
    parser.add_argument("step", choices=[step.__name__ for step in steps])
    parser.add_argument("--machines", type=pathlib.Path, required=True, help=f"a line for each machine: its IPv4 address, and some of {', '.join(ROLES)}")
    parser.add_argument("--host", required=True, help="this machine's address in that file")
    parser.add_argument("--directory", type=pathlib.Path, required=True, help="for this machine's data; logs and results go to its subdirectory output")
    parser.add_argument("--programs", type=pathlib.Path, default=pathlib.Path(__file__).resolve().parent.parent / "bin", help="directory of mtca and mtca-sim")
    parser.add_argument("--shards", type=int, help="number of shards, for all steps; default: one for each shard machine")
    parser.add_argument("--base-port", type=int, default=7000, help="first port, for all steps; each node takes 3")
    parser.add_argument("--peer-timeout", type=int, default=30, help="seconds to wait for a file of a machine that is not running the step that writes it")
    parser.add_argument("--start-timeout", type=int, default=600, help="start: seconds to wait for the nodes")
    parser.add_argument("--size", type=int, default=40_000_000, help="populate: number of certificates")
    parser.add_argument("--landmark-interval", default="13m", help="populate: providers fetch the small forms after each landmark")
    parser.add_argument("--start-at", type=int, help="run: Unix time at which the warm-up starts")
    parser.add_argument("--warm-up", type=int, default=30, help="run: its seconds; the rate rises during the first half")
    parser.add_argument("--rate", type=float, default=50_000, help="run: orders per second of all generators")
    parser.add_argument("--frontend-count", type=int, help="start, run and report: use only this many frontends; the others' machines need not exist")
    parser.add_argument("--duration", type=int, default=785, help="run: seconds after the warm-up")
    parser.add_argument("--renewed-count", type=int, default=0, help="run: number of certificates that earlier runs have renewed")
    parser.add_argument("--renewal-fraction", type=float, default=1, help="run: share of the orders that renew, above 0")
    parser.add_argument("--kill", action="append", default=[], type=parse_fault, metavar="SECONDS:TARGET",
                        help="run: kill a node, or the leader of a group, this long after the warm-up")
    parser.add_argument("--restart-delay", type=int, default=30, help="run: seconds until it is started again")
    parser.add_argument("--profile", action="append", default=[], type=int, metavar="SECONDS",
                        help=f"run: write a CPU profile of each node for {PROFILE_SECONDS} s from this time after the warm-up, and one of the second generator")
    parser.add_argument("--load-flag", action="append", default=[], help="run: passed to mtca-sim load")
    parser.add_argument("--check-flag", action="append", default=[], help="check: passed to mtca-sim check")
    arguments = parser.parse_args()
    if arguments.step == "run" and not arguments.start_at:
        parser.error("run needs --start-at")
    if getattr(Storm, arguments.step) in recorded_steps:
        Storm(arguments).perform_step(arguments.step)
    else:
        getattr(Storm(arguments), arguments.step)()


if __name__ == "__main__":
    main()
