# alerts-3: A blip of a tap silenced `SojournPathUnknown`

State: fixed.

Found by a model tester.

**Cause.** One unhealthy scrape of any probe at either site suppressed it for 5 minutes, though it raised no alert of its own.

**Fix.** Only a probe's firing alert suppresses it.

**Test.** "blips of a tap that raise no alert do not silence that of unknown packets", in `deploy/prometheus/rules_test.yml`.

`tests/finds/alerts/unknown_path_through_a_blip.py` replaces the tester's script, which no longer gave a verdict (B158).
