"""Multicast and hubs."""

import pytest
import test_ways as ways


@pytest.mark.parametrize("source", ["10.2.9.9", "10.3.9.9"], ids=["the-receivers", "a-third-sites"])
def test_a_group_that_arrives_from_another_sites_address_is_not_lost(source):
    ways.check_a_group_that_arrives_as((source, ways.GROUP))
