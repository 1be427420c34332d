# mason-11: under sampling, a few strangers to a server hide all the loss of other hosts' flows to it (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low. Hidden loss, where the source site has an untapped way out.
- **Promise:** P42, P51.
- **Shows:** at 1 in 4, all of one host's 200 datagrams a second to a server are dropped. Another host reaches that server twice a second, unseen at the source. Of 1,553 samples 53 are lost. Before 4247ab17, 1,540 were.
- **Cause:** `RedrawnNames` (src/match/fate/loss/proxied.cpp) now goes by server too, and one stranger in 14 s excuses any number of missing packets. A device that redraws packets would give about as many strangers as missing ones.

**Test.** `tests/finds/sampling/strangers_to_a_server.py`.

**Fix.** A name excuses its missing packets only if chance could give so many beside its strangers, with room for real loss of three in four. The last 14 s are counted, and so is the time from the judged second on, since an outage just before would otherwise turn a device's packets into loss.

`test_a_few_strangers_hide_no_outage_of_their_servers_other_clients` fails without it. The earlier tests had strangers or loss at a server, and never both.

**Limit.** A dead flow with under about five times as many samples as its server has strangers stays unknown. Heavy loss behind such a device gives the same samples.
