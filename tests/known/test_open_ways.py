"""Multicast and hubs."""

import pytest
import test_ways as ways


@pytest.mark.parametrize("source", ["10.2.9.9", "10.3.9.9"], ids=["the-receivers", "a-third-sites"])
def test_a_group_that_arrives_from_another_sites_address_is_not_lost(source):
    ways.check_a_group_that_arrives_as((source, ways.GROUP))


@pytest.mark.parametrize("seed", [3001, 50330, 50357, 50483, 50498, 50539, 50688])
def test_a_random_network_has_no_wrong_row(seed):
    assert ways.outcome_of(seed).faults == {}


@pytest.mark.parametrize("seed, twist", [(60017, None), (60018, "low-ttl"), (60026, "blind-tap"), (60034, "blind-tap")])
def test_nor_has_one_with_a_twist(seed, twist):
    assert ways.outcome_of(seed, twist).faults == {}
