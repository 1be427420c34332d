"""Three etcd members on machines of their own, with second addresses, NATs, a proxy or constant writes."""

import base64
import contextlib
import os
import re
import select
import shutil
import socket
import threading

import pytest
from etcd_gateway import ask, name_members, voters
from harness import Cluster, wait_for
from known_traffic import NETWORK
from namespaces import NUMBERS, run, west_and_east

MACHINES = {"e1": "west", "e2": "east", "e3": "south"}
VALUE = b"a value that the disk will change"


def entry(key, value=b""):
    return {"key": base64.b64encode(key).decode(), "value": base64.b64encode(value).decode()}


class Members(Cluster):
    """The machine of site N has 10.N.0.1. The test runs on the router between them."""

    def __init__(self, folder, net):
        super().__init__(folder, NETWORK, 0)
        self.net, self.collectors, self.probes, self.running = net, [], [], {}
        self.dir.mkdir()
        (self.dir / "resolv.conf").write_text("nameserver 127.0.0.1\n")

    def start_at(self, host, **variables):
        """Each member is named by the address 10.N.0.`host`."""
        addresses = {name: f"10.{NUMBERS[side]}.0.{host}:2379" for name, side in MACHINES.items()}
        name_members(self, addresses)
        for name in MACHINES:
            self.start_member(name, **variables)
        for name in MACHINES:
            wait_for(lambda: ask(self, name, "kv/range", entry(b"sojourn/test")))
        wait_for(lambda: ask(self, "e1", "kv/put", entry(b"sojourn/test", VALUE)))

    def start_member(self, name, **variables):
        # etcd looks its peers up, and no resolver is in reach.
        own_resolver = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"']
        prefix = [*self.net.enter(MACHINES[name]), *own_resolver, self.dir / "resolv.conf"]
        plain = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
        with (self.dir / f"{name}.log").open("a") as log:
            self.running[name] = self.run(name, prefix=prefix, env=plain | variables, stderr=log, stdout=log)

    def kill(self, name):
        self.running[name].kill()
        self.running[name].wait()

    def damage_e1(self, change):
        database = self.dir / "e1/member/snap/db"
        wait_for(lambda: VALUE in database.read_bytes())
        self.kill("e1")
        sound = database.read_bytes()
        assert change(sound) != sound
        database.write_bytes(change(sound))

    def damaged(self):
        return [name for name in MACHINES if "damaged database" in (self.dir / f"{name}.log").read_text()]


@pytest.fixture
def members(tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    with west_and_east() as net:
        net.add_site("south")
        for side in NUMBERS:
            net.run(side, "ip", "link", "set", "lo", "up")
        made = Members(tmp_path, net)
        try:
            yield made
        finally:
            for name in made.running:
                made.kill(name)


def put_behind_nats():
    """10.N.0.9 leads to the machine of site N from everywhere but that machine."""
    rules = [
        f"add rule ip nat in iifname != {side} ip daddr 10.{n}.0.9 dnat to 10.{n}.0.1\n"
        f"add rule ip nat own ip daddr 10.{n}.0.9 dnat to 10.{n}.0.1\n"
        for side, n in NUMBERS.items()
    ]
    chains = (
        "add table ip nat\n"
        "add chain ip nat in { type nat hook prerouting priority -100; }\n"
        "add chain ip nat own { type nat hook output priority -100; }\n"
    )
    run("nft", "-f", "-", input=chains + "".join(rules))


@contextlib.contextmanager
def constant_writes(members):
    is_over = threading.Event()

    def write():
        while not is_over.is_set():
            ask(members, "e2", "kv/put", entry(b"sojourn/busy", os.urandom(8)))

    writers = [threading.Thread(target=write) for _ in range(3)]
    for writer in writers:
        writer.start()
    try:
        yield
    finally:
        is_over.set()
        for writer in writers:
            writer.join()


def flip_a_bit_of_the_value(database):
    return database.replace(VALUE, b"c" + VALUE[1:])


def test_members_that_are_named_by_second_addresses_form_and_take_back_an_emptied_one(members):
    for side, n in NUMBERS.items():
        members.net.run(side, "ip", "address", "add", f"10.{n}.0.2/24", "dev", "eth0")
    members.start_at(2)
    before = wait_for(lambda: voters(members))
    members.kill("e3")
    shutil.rmtree(members.dir / "e3")
    members.start_member("e3")
    wait_for(lambda: voters(members).get("e3", before["e3"]) != before["e3"])


def test_members_behind_nats_form_and_notice_damage(members):
    put_behind_nats()
    members.start_at(9)
    members.damage_e1(flip_a_bit_of_the_value)
    members.start_member("e1")
    assert wait_for(members.damaged) == ["e1"]


@pytest.mark.parametrize("variable", ["https_proxy", "HTTPS_PROXY"])
def test_members_ask_no_proxy(members, variable):
    with socket.create_server(("10.1.0.254", 3128)) as proxy:
        members.start_at(1, **{variable: "http://10.1.0.254:3128"})
        assert select.select([proxy], [], [], 0)[0] == []


def raise_the_revision(database):
    """A record starts with its revision in 8 bytes, an underscore and 8 more."""
    return re.sub(rb"\0\0\0(\0{4}._\0{8}\n\x0csojourn/test)", b"\0\0\1\\1", database, flags=re.S)


@pytest.mark.parametrize("change", [flip_a_bit_of_the_value, raise_the_revision])
def test_a_damaged_member_rejoins_while_the_cluster_writes(members, change):
    members.start_at(1)
    before = wait_for(lambda: voters(members))
    members.damage_e1(change)
    with constant_writes(members):
        members.start_member("e1")
        members.running["e1"].wait(45)
        members.start_member("e1")
        wait_for(lambda: voters(members).get("e1", before["e1"]) != before["e1"])
    assert members.damaged() == ["e1"]
    (found,) = wait_for(lambda: ask(members, "e1", "kv/range", entry(b"sojourn/test")))["kvs"]
    assert base64.b64decode(found["value"]) == VALUE
