"""A run of ctest names the unit tests that were skipped, though it counts them as passed."""

import subprocess
from pathlib import Path

import pytest
from harness import SOJOURN

BUILD = Path(SOJOURN).resolve().parents[1]


@pytest.mark.skipif(not (BUILD / "tests" / "packet_test").exists(), reason="`make everything` builds the unit tests")
def test_ctest_names_a_skipped_test_and_its_reason(tmp_path):
    folder = tmp_path / "build"  # It has no sample captures beside it.
    folder.mkdir()
    (folder / "CTestCustom.cmake").write_text(
        (BUILD / "CTestCustom.cmake").read_text().replace(str(BUILD), str(folder))
    )
    (folder / "CTestTestfile.cmake").write_text(
        f'add_test(part "{BUILD}/tests/packet_test" --gtest_filter=SampleCaptures.TunnelsAreOpened)\n'
    )
    said = subprocess.run(["ctest"], cwd=folder, capture_output=True, text=True, check=True).stdout
    assert 'Skipped: SampleCaptures.TunnelsAreOpened: "../shared/captures" is absent' in said
