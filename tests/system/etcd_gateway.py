"""Asks a local cluster's etcd members directly."""

import json
import ssl
import urllib.request


def ask(cluster, name, route, request):
    """etcd's reply, or None if it gives none."""
    files = cluster.dir / "secrets"
    context = ssl.create_default_context(cafile=files / "etcd-ca.pem")
    context.load_cert_chain(files / "etcd" / f"{name}.pem", files / "etcd" / f"{name}.key")
    url = f"https://{cluster.process(name)['address']}/v3/{route}"
    try:
        with urllib.request.urlopen(url, json.dumps(request).encode(), timeout=5, context=context) as reply:
            return json.load(reply)
    except OSError:
        return None


def voters(cluster):
    members = (ask(cluster, "e1", "cluster/member/list", {}) or {}).get("members", [])
    return {member.get("name"): member["ID"] for member in members if not member.get("isLearner")}
