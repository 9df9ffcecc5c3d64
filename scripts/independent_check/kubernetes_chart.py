"""Installs the Helm chart on a real control plane, and runs one of its pods' commands without a container."""

import base64
import http.client
import re
import signal
import tomllib
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from client import Client
from cluster import LOOPBACK_ADDRESS, Cluster, Node, reserve_ports, wait_until
from control_plane import START_TIMEOUT_S, ControlPlane
from history import History, Request

REPOSITORY = Path(__file__).resolve().parents[2]
CHART = REPOSITORY / "deploy/helm/leafsign-signer"
RELEASE = "signers"


def run_kubernetes(cluster: Cluster) -> None:
    history, plane = cluster.history, ControlPlane(cluster.directory / "kubernetes", cluster.resources)
    port, reservation = reserve_ports()
    cluster.resources.enter_context(reservation)
    values = f"--set=image.repository=leafsign,secretName=pool,service.port={port},metricsPort={port + 1}"
    plane.run_command("helm", "lint", "--strict", CHART, values)
    for options, expected in (((), "set image.repository"), ((values, "--set=service.typ=ClusterIP"), "'typ'")):
        error = plane.try_command("helm", "install", RELEASE, CHART, *options).stderr
        history.expect_equal(f"{expected!r} in {error!r}", expected in error, True)

    plane.run_command("kubectl", "create", "secret", "generic", "pool", f"--from-file={cluster.root / 'signer-0'}")
    plane.run_command("helm", "install", RELEASE, CHART, values)
    pod = wait_for_pods(plane, 3)[0]
    history.expect_equal("cluster IP", plane.get_object("service", RELEASE)["spec"]["clusterIP"], "None")
    check_dockerfile(history, pod["spec"])
    run_pod(cluster, plane, pod["spec"])

    # Without a metrics server, the autoscaler still enforces its bounds.
    plane.run_command("kubectl", "scale", "deployment", RELEASE, "--replicas=31")
    wait_until("limit of 30 pods", lambda: plane.get_object("deployment", RELEASE)["spec"]["replicas"] == 30)
    wait_for_pods(plane, 30)
    wait_until(
        "disruption budget of 30 pods",
        lambda: plane.get_object("poddisruptionbudget", RELEASE)["status"]["expectedPods"] == 30,
        START_TIMEOUT_S,
    )
    plane.run_command("helm", "upgrade", RELEASE, CHART, values, "--set=autoscaling.minReplicas=2")
    history.expect_equal("pods after an upgrade", plane.get_object("deployment", RELEASE)["spec"]["replicas"], 30)
    plane.run_command("helm", "upgrade", RELEASE, CHART, values, "--set=autoscaling.maxReplicas=3")
    wait_for_pods(plane, 3)

    fixed_values = "--set=autoscaling.enabled=false,replicaCount=2,service.type=LoadBalancer"
    plane.run_command("helm", "install", "fixed", CHART, values, fixed_values)
    wait_for_pods(plane, 2, "fixed")
    history.expect_equal("autoscalers", len(plane.get_object("horizontalpodautoscalers")["items"]), 1)


def wait_for_pods(plane: ControlPlane, pod_count: int, release: str = RELEASE) -> Any:
    """Returns the pods that the release's Service selects."""
    labels = plane.get_object("service", release)["spec"]["selector"]
    selector = "--selector=" + ",".join(f"{name}={value}" for name, value in labels.items())
    wait_until(
        f"{pod_count} pods of {release}", lambda: len(plane.get_object("pods", selector)["items"]) == pod_count, 120
    )
    return plane.get_object("pods", selector)["items"]


def check_dockerfile(history: History, pod: Any) -> None:
    """Compares the values that the Dockerfile and the chart repeat."""
    package = tomllib.loads((REPOSITORY / "Cargo.toml").read_text())["workspace"]["package"]
    dockerfile = (REPOSITORY / "deploy/Dockerfile").read_text()
    history.expect_equal("image", pod["containers"][0]["image"], f"leafsign:{package['version']}")
    history.expect_equal("Rust of the image", re.findall(r"rust:([\d.]+)", dockerfile), [package["rust-version"]])
    user_id = str(pod["securityContext"]["runAsUser"])
    history.expect_equal("user of the image", re.findall(r"(?m)^USER (\d+)", dockerfile), [user_id])


def run_pod(cluster: Cluster, plane: ControlPlane, pod: Any) -> None:
    """Does the kubelet's work, with the mount paths below a directory, and on loopback."""
    (container,), history = pod["containers"], cluster.history
    arguments = [argument.replace("[::]", LOOPBACK_ADDRESS) for argument in container["args"]]
    volumes = {volume["name"]: volume for volume in pod["volumes"]}
    for mount in container["volumeMounts"]:
        directory = cluster.directory / "pod" / mount["name"]
        directory.mkdir(parents=True)
        arguments = [argument.replace(mount["mountPath"], str(directory)) for argument in arguments]
        if secret := volumes[mount["name"]].get("secret"):
            (directory / "..data").mkdir()
            for name, contents in plane.get_object("secret", secret["secretName"])["data"].items():
                (directory / "..data" / name).write_bytes(base64.b64decode(contents))
                (directory / "..data" / name).chmod(secret["defaultMode"])
                (directory / name).symlink_to(f"..data/{name}")
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    node = Node("pod", cluster.directory / "pod" / "data", [str(cluster.binary), *arguments])
    cluster.start_nodes([node])
    cluster.resources.callback(cluster.kill_nodes, [node])

    def pass_probe(probe: Any) -> bool:
        with suppress(OSError), closing(http.client.HTTPConnection(LOOPBACK_ADDRESS, ports[probe["port"]])) as server:
            server.request("GET", probe["path"])
            return server.getresponse().status == 200
        return False

    probes = [container[name]["httpGet"] for name in ("readinessProbe", "livenessProbe")]
    wait_until("success of the probes", lambda: all(map(pass_probe, probes)))
    (service_port,) = plane.get_object("service", RELEASE)["spec"]["ports"]
    history.expect_equal("port behind the headless Service", ports[service_port["targetPort"]], service_port["port"])
    client = Client(replace(cluster.service, ports={node.name: service_port["port"]}), history)
    client.create_key("pod", params="h5w4")
    request = Request("admin", "pod", "request", b"message")
    wait_until("signature", lambda: client.sign_request(node.name, client.service.admin, request).signature)
    process = node.process
    cluster.kill_nodes([node], signal.SIGTERM)
    history.expect_equal("exit status of the pod", process and process.returncode, 0)
    history.expect_equal("mark in the pod's volume", (node.data_dir / "signer.state").exists(), True)
