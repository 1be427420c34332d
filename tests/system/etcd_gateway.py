"""Asks a local cluster's etcd members directly."""

import json
import ssl
import urllib.request

from harness import SOJOURN, sojourn


def name_members(cluster, addresses):
    """Gives the cluster these etcd members in place of its own, with certificates, but does not start them."""
    listed = [f"{name}={address}" for name, address in addresses.items()]
    secrets = ["--secrets", cluster.dir / "secrets"]
    sojourn("certs", "--config", cluster.config, *secrets, *(f"--etcd={member}" for member in listed))
    command = [SOJOURN, "etcd", *secrets, *(f"--member={member}" for member in listed)]
    cluster.etcd = [
        {"name": name, "address": address, "command": [*command, "--name", name, "--data-dir", cluster.dir / name]}
        for name, address in addresses.items()
    ]


def fetch(cluster, name, route, body=None):
    files = cluster.dir / "secrets"
    context = ssl.create_default_context(cafile=files / "etcd-ca.pem")
    context.load_cert_chain(files / "etcd" / f"{name}.pem", files / "etcd" / f"{name}.key")
    url = f"https://{cluster.process(name)['address']}/{route}"
    with urllib.request.urlopen(url, body, timeout=5, context=context) as reply:
        return reply.read().decode()


def ask(cluster, name, route, request):
    """etcd's reply, or None if it gives none."""
    try:
        return json.loads(fetch(cluster, name, f"v3/{route}", json.dumps(request).encode()))
    except OSError:
        return None


def calls_of(cluster, name, method):
    counter = f'grpc_server_started_total{{grpc_method="{method}"'
    (line,) = (line for line in fetch(cluster, name, "metrics").splitlines() if line.startswith(counter))
    return float(line.split()[-1])


def voters(cluster):
    members = (ask(cluster, "e1", "cluster/member/list", {}) or {}).get("members", [])
    return {member.get("name"): member["ID"] for member in members if not member.get("isLearner")}
