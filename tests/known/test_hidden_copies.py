"""Random networks in which the loss of one carrier's copy is unknown (journal/bugs/hidden-copies.md)."""

import pytest
from test_random_copies import SEEDS_THAT_HIDE_LOSS, hidden_loss


@pytest.mark.parametrize("seed", SEEDS_THAT_HIDE_LOSS)
def test_each_copys_loss_is_found(seed):
    assert not hidden_loss(seed)
