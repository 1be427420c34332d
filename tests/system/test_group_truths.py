"""What the taps at a path's ends cannot decide: two truths give them the same captures."""

from random import Random

from frames import carried, ethernet
from random_ways import SECONDS
from taps import MS, S, T0
from test_hub_blame import captures_of
from test_redirected import balance, through_hub_c
from test_ways import ENDS, counts, graph_of, send


def test_two_truths_a_receiver_never_joined_or_is_cut_off_with_its_joins():
    def play(is_cut_off):
        graph = graph_of("a-red b-red c-red", "bc")
        graph.flow("a", "239.1.1.1", 30, lambda _: [["a-red", "c-red"], *[["a-red"]] * is_cut_off])
        return graph

    assert captures_of(play(False)) == captures_of(play(True))
    rows, _ = play(True).analyze()
    assert counts(rows, "lost") == {} and counts(rows, "never_joined")["wan", "a-red"] > 700


def test_two_truths_a_leave_is_heeded_late_with_no_query_seen_or_a_static_join_keeps_the_group_until_it_is_cut_off():
    def play(is_cut_off):
        graph = graph_of("a-red b-red b-edge c-red", "bc")
        graph.hosts_leave(1, "b")
        send(graph, "a-red c-red, a-red b-red b-edge", "a-red c-red" + ", a-red" * is_cut_off, until=99)
        return graph

    assert captures_of(play(False)) == captures_of(play(True))
    assert counts(play(True).analyze()[0], "lost")["wan", "a-red"] > 400


def test_two_truths_a_dead_carrier_gets_a_copy_of_each_packet_or_a_switch_floods_them_to_its_tap():
    def play(copy):
        graph = graph_of("a-red:1 a-blue:2 b-red:1 b-blue:2")
        graph.taps["flooded"] = graph.taps["a-blue"]
        send(graph, "a-red b-red", f"a-red b-red, {copy}", graph.host("b"))
        del graph.taps["flooded"]
        return captures_of(graph)

    assert play("a-blue") == play("flooded")


def test_two_truths_a_group_that_no_tap_saw_joined_is_dropped_or_comes_in_a_standing_vpn():
    def play(is_in_the_vpn):
        graph = graph_of("a-red b-red")
        send(graph, "a-red", "a-red")
        tap, cipher = graph.taps["b-red"], Random(1)
        group = [(time + 10 * MS, "the group") for time, frame in graph.taps["a-red"].frames if frame[30] == 239]
        users = [(T0 + tick * 10 * MS, "a user") for tick in range(-500, 100 * SECONDS)]
        for time, _ in sorted(users + (group if is_in_the_vpn else [(time, "a user") for time, _ in group])):
            tap.hear(time, [ethernet(carried(ENDS["outside"], 50, b"\0\0\x10\0" + cipher.randbytes(1400)))])
        return graph

    assert captures_of(play(False)) == captures_of(play(True))
    rows, _ = play(True).analyze()
    assert counts(rows, "lost") == {} and counts(rows, "unknown")["wan", "a-red"] > 700


def test_two_truths_only_the_hubs_taps_tell_a_blocked_flow_from_one_that_a_balancer_moved():
    moved, blocked = through_hub_c(), through_hub_c()
    balance(moved, "b", "d")
    for n in range(1600):
        packet = blocked.packet("a", "b", src_port=20000 + n % 12, dst_port=514, ip_id=n + 1)
        blocked.carry(T0 + n * 8 * S // 1600, ("a-h1", packet), ("c-h1", packet))
    one, other = captures_of(moved), captures_of(blocked)
    assert {name for name in one if one[name] != other[name]} == {"c-h2", "d-h1"}


def test_two_truths_a_hub_drops_what_it_would_turn_round_or_an_untapped_exit_leads_to_a_dead_leg():
    def play(has_an_untapped_exit):
        graph = graph_of("a-red h-red h-red2 b-red", b="h")
        graph.random.randrange = lambda *limits: limits[0] // 2  # No jitter, which would take other random numbers.
        graph.flow("a", graph.host("b"), 30, lambda _: [["a-red", "h-red", "h-red2"][: 2 + has_an_untapped_exit]])
        del graph.taps["h-red2"]
        return captures_of(graph)

    assert play(False) == play(True)
