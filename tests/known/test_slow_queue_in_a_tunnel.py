"""What is left of false loss beside the lane's own tunnel (journal/restated-tests.md)."""

from taps import S
from test_loss_beside_a_tunnel import lost_of_odd_packets


def test_odd_packets_that_take_a_tunnel_are_not_lost_while_its_queue_fills_slowly(tmp_path):
    assert lost_of_odd_packets(tmp_path, queued=lambda time: max(0, min(time - 3 * S, 9 * S - time) // 10)) == 0
