"""Starts and stops local Verdict and Apache Kafka clusters, with one process per node."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LAUNCHER = ROOT / "bin" / "verdict"
KAFKA_DIRECTORY = ROOT / "benchmarks" / "kafka"
KAFKA_LIBRARY_DIRECTORY = KAFKA_DIRECTORY / "target" / "dependency"
KAFKA_CLUSTER_ID = "VerdictComparisonKafkA"
KAFKA_START_TIMEOUT_SECONDS = 180
JAVA = Path(os.environ["JAVA_HOME"], "bin", "java") if "JAVA_HOME" in os.environ else "java"


@dataclass
class Cluster:
    directory: Path
    bootstrap_server: str
    broker_pids: list
    # Only for Kafka, whose nodes do not report their CPU time.
    metered_pids: list

    def get_bench_options(self):
        pid_options = [f"--server-pids={pid}" for pid in self.metered_pids]
        return ["--bootstrap-server", self.bootstrap_server, *pid_options]


@contextlib.contextmanager
def start_cluster(system, arguments):
    """Yields a serving cluster, and afterwards kills it and deletes its data."""
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=arguments.output_dir)))
        if system.startswith("kafka"):
            yield start_kafka(directory.resolve(), arguments, system == "kafka-fsync", cleanup)
        else:
            yield start_verdict(directory.resolve(), arguments, cleanup)


def start_verdict(directory, arguments, cleanup):
    data_options = ["--data-dir", directory / "cluster"]
    cleanup.callback(subprocess.run, [LAUNCHER, "cluster", "stop", *data_options], stdout=subprocess.DEVNULL)
    subprocess.run(
        [LAUNCHER, "cluster", "start", *data_options, f"--controllers={arguments.controllers}",
         f"--brokers={arguments.brokers}", f"--base-port={arguments.base_port}"],
        stdout=subprocess.DEVNULL, check=True)
    status = json.loads(subprocess.check_output([LAUNCHER, "cluster", "status", "--json", *data_options]))
    broker_pids = [node["pid"] for node in status["nodes"][arguments.controllers:]]
    return Cluster(directory, status["bootstrap_server"], broker_pids, [])


def start_kafka(directory, arguments, syncs_every_write, cleanup):
    if not KAFKA_LIBRARY_DIRECTORY.exists():
        subprocess.run(["mvn", "-q", "-B", "-f", KAFKA_DIRECTORY / "pom.xml"], stdout=sys.stderr, check=True)
    node_count = arguments.controllers + arguments.brokers
    addresses = [f"127.0.0.1:{arguments.base_port + node_id}" for node_id in range(node_count)]
    voters = ",".join(f"{node_id}@{addresses[node_id]}" for node_id in range(arguments.controllers))
    config_paths = [directory / f"node-{node_id}.properties" for node_id in range(node_count)]
    for node_id, config_path in enumerate(config_paths):
        is_controller = node_id < arguments.controllers
        config_path.write_text("\n".join([
            (KAFKA_DIRECTORY / "server.properties").read_text(),
            f"node.id={node_id}",
            f"process.roles={'controller' if is_controller else 'broker'}",
            f"listeners={'CONTROLLER' if is_controller else 'PLAINTEXT'}://{addresses[node_id]}",
            f"controller.quorum.voters={voters}",
            f"log.dirs={config_path.with_suffix('.data')}",
            "log.flush.interval.messages=1" if syncs_every_write else "",
            *arguments.kafka_setting]))

    formatters = [
        start_java(config_path, ["kafka.tools.StorageTool", "format", "-t", KAFKA_CLUSTER_ID, "-c", config_path], cleanup)
        for config_path in config_paths]
    for formatter, config_path in zip(formatters, config_paths):
        if formatter.wait() != 0:
            exit_with_log("Formatting Kafka's storage failed", config_path)

    # Kafka's own collector settings, and a pre-touched heap of at least the size of a Verdict node's.
    memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    heap_mib = max(256, min(4096, memory_mib // 3 // node_count))
    options = [f"-Xms{heap_mib}m", f"-Xmx{heap_mib}m", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages",
               "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:InitiatingHeapOccupancyPercent=35",
               "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
               "-Dorg.slf4j.simpleLogger.log.kafka.server.KafkaRaftServer=info"]
    servers = [start_java(path, [*options, "kafka.Kafka", path], cleanup) for path in config_paths]
    deadline = time.monotonic() + KAFKA_START_TIMEOUT_SECONDS
    for server, config_path in zip(servers, config_paths):
        while "Kafka Server started" not in config_path.with_suffix(".log").read_text():
            if server.poll() is not None or time.monotonic() > deadline:
                exit_with_log("A Kafka node did not start", config_path)
            time.sleep(0.2)
    pids = [server.pid for server in servers]
    return Cluster(directory, ",".join(addresses[arguments.controllers:]), pids[arguments.controllers:], pids)


def start_java(config_path, java_arguments, cleanup):
    with config_path.with_suffix(".log").open("a") as log:
        process = subprocess.Popen(
            [JAVA, "-cp", KAFKA_LIBRARY_DIRECTORY / "*", *java_arguments], stdout=log, stderr=log)
    cleanup.callback(process.wait)
    cleanup.callback(process.send_signal, signal.SIGKILL)
    return process


def exit_with_log(message, config_path):
    sys.exit(f"{message}. Its log ends with:\n{config_path.with_suffix('.log').read_text()[-2000:]}")
