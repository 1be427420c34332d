# green-while-silent, and three more untruths of the console

State: fixed. The tests are at the end of `tests/system/test_console_wording.py`.

| Bug | Cause | Fix |
|---|---|---|
| green-while-silent | A cell adds up its carriers. One whose hand-off was late or blind added no samples, so the other's 0% stood for the path. | The matrix flags such a cell, and the console gives it no calm figure. The top of the range was rejected as the sign: on a thin healthy path it is high from sampling alone, and with no edge probe nobody counts the missing packets. |
| hold-not-final | Hold passed over paths that were held up. | It ends where the paths in view are final. Incidents keep the present, since they come from final rows alone. The report's page warns of late rows. |
| incident-units | The worst path's share stood beside all paths' samples. | Both are named. |
| twins-beside-dead-probe | Reasons were listed by name. | Identical packets are left out beside a late or blind probe. |
