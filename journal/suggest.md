# Suggesting lines for the network file

**`sojourn suggest` is not built.** This is a plan, with one trial of its main rule. Only the `[[tunnel]]` table, which it will propose, is in the product.

## The problem

Safe defaults depend on what the file declares. With unnamed circuits, a hub's steps leave many drops unknown. Beside an undeclared VPN, most scattered loss is unknown.
Nobody can write those lines by hand for 400 sites, and the traffic shows most of them.

The goal: starting from only sites and probes, its lines bring the random networks with two-ended circuits to 99% of drops on their own step, and never make a row wrong.
It proposes and never applies, since an idle standby shows no traffic. It changes no verdict, and adds no work to `src/match`.

## What is built: `[[tunnel]]`

`config/tunnels.cpp` reads the table, and appends each outer address to its site's `prefixes`. Everything else, from probes' fingerprints to proofs, sees prefixes alone.

| Choice | Why |
|---|---|
| `Network` keeps no list of tunnels | Nothing reads one yet, and `network.h` is included everywhere. `circuit` is checked, and then dropped. Incidents' inner flows will need the list. |
| An outer address is added even if a wider prefix of its site holds it | The table then means exactly what `prefixes` means. Skipping it would depend on other sites' longer prefixes. |
| Addresses in the wrong order are refused, where the listed prefixes show it | The longest prefix wins, so a swap would quietly move a gateway to the other site. Where no listed prefix holds either address, only traffic can show a swap. |
| `circuit` is optional | Many files name no circuits |

## A trial of the rule for `circuit`

The first idea was to join the hand-offs that unicast rows join by `from` and `to`, and to call a set of two a circuit. I expected that to reach 100%. It does not.

A throwaway script took the 117 networks of `tests/system/random_ways.py` that have two-ended circuits, of the 200 seeds from 8100000. They have 569 circuits and 38,241 drops.
It removed the circuits' names, ran `analyze --rows all`, and joined `from` and `to` of each flow row with a delivery and one `to`: in `leg` where the path has legs, and otherwise in `wan`.
It then named the sets of two, and ran the rig's checks with the true `via`. As for any unnamed network, those checks tell steps apart by carrier or hub.

| Circuits that are named | Named | Not true | Drops on their own step |
|---|---|---|---|
| None | 0 | 0 | 87.7% |
| From unicast rows | 258 | 0 | 91.5% |
| From unicast and multicast rows | 346 | 0 | 92.5% |
| From unicast rows, made with no `via` in the file | 132 | **34** | 89.6% |
| From the truth: those whose taps saw over 50 frames besides ARP | 433 | 0 | 99.4% |
| From the truth: all | 569 | 0 | 100% |

No network failed a check in any of these, not even with the 34 untrue circuits. So those checks are too weak to test `suggest`: compare its lines with the truth as well.

- **`via` must come first.** Without it, a `wan` row joins the source's hand-off to the far site's, across the hub. A quarter of the proposals were then untrue.
- **The traffic is enough for the goal, but this rule is not.** It finds 346 of the 433 busy circuits. I did not look into the other 87. My guess is that they carry only a group, whose legs are `way_unknown` until circuits are named.
- **Not tried, and first to try:** name what is sure, judge again, and repeat, since each name removes ways from the rest. If that stalls, pair hand-offs by their counters: one's packets out follow the other's packets in, second by second.
  Two branches of one multicast tree have the same counts, so such a pair must be a question.

## The facts behind each line

| Line | What supports it today | What is missing |
|---|---|---|
| `via` | `ProbeStatus::passing` lists the paths between other sites that a probe has lately seen. `cluster::ProbeView` holds it. Rows' `other_carriers` keep a trace, as `site NAME` or a carrier. | The API's status omits `passing`. It has no counts and no history. It does not tell a hub from a moved subnet or a leaky tap: `probe/seal/foreigners.cpp` does, but only in a sentence. |
| `circuit` | Final rows: `from`, `to`, `delivered` and `duplicates`, in `leg` or `wan`. The status has a problem for packets that leave by one circuit and arrive by another. | A roll-up's `to` is a union with no count for each probe, so one stray packet joins two circuits. Path rows mix unicast with groups. Idle hand-offs have no rows. |
| `[[tunnel]]` | `packet::TunnelWarning` names up to three pairs of addresses in a sentence. `unknown_because` has `unlisted_tunnel`, with the far probe. | Batches hold only a hash of the addresses. The pair is sorted, so its direction is lost, and it has no count. A probe whose site says `unrelated` notes none. |
| `outside_tunnels` | The same warning, and the rows' unknown packets with that reason | The list of tunnels is cut at three, and does not say so |
| Prefixes | `Foreigners` names subnets that have moved, in a sentence. Rows have the reasons `address_moved` and `default_route`, and flow rows have their addresses. | Addresses of no site are only counted, in `FrameCounts::off_lane`, together with local and passing traffic. Nothing names them. |

So `via` and `circuit` need no new format. The others need one new field of `ProbeStatus`, `Since<3, Sightings>`, sent with the remarks so that it is paced on a thin link:

| Part | Holds | Bound |
|---|---|---|
| Tunnels | Source, destination, protocol and frames, for each direction. The most and fewest hops taken. | The 64 busiest, and a count of the rest |
| Subnets | Each /24 or /64 of no site, or of another site, with its frames as source and as destination, its fewest hops, and the sites that it talks to | The same |

Fill it from sampled frames on the sealing thread, as `Foreigners` is. The sentences should then be made from it, so that the logic exists once. Do not parse the sentences.

## The rules

Each suggestion is `sure` or a `question`. Only sure ones are printed as live TOML.

1. **`via`.** A path passes the hand-offs of a third site, and no subnet of either end appears there. Add that site to the end that has fewer peers, so that spokes list hubs.
   It is a question if the site has only an edge, if only one of its several hand-offs sees the path, or if the limit of 8 sites would be passed.
2. **`circuit`.** Use only paths that no undeclared site passes, and only the time since their `via` last changed. Leave out rows with several `to` and `duplicates`, as `contradicted_routes()` does.
   Join the rest. A set at two sites is a two-ended circuit, and a larger one a shared circuit. Keep any name that a member has, and make a question of a set with two names.
   A two-ended circuit rules out tunnels and other ways, so an untrue one can give false loss. It is therefore a question if an idle hand-off of the same carrier, or of none, could be a third end.
   Nothing can rule out an end with no probe, so the evidence must say that the line assumes none.
3. **`[[tunnel]]`.** Hand-offs at exactly two sites see the same pair of addresses. The site where a source has taken fewer hops owns it. Add `circuit` if both hand-offs have the same.
   It is a question if the hops are equal, or if a NAT gives the two sites different pairs.
4. **`outside_tunnels`.** Always a question, since only the operator knows. List the tunnels at that site that rule 3 did not explain, and say whether the list is whole.
5. **Prefixes.** A subnet of no site is a source at one site with no more hops than that site's own hosts, and its packets arrive at another site. It is a question if two sites could own it.
   A subnet that has moved is proposed with the line to remove. Destinations with the reason `default_route` are a question.

"What it would mend" is the unknown packets and `repeats` of the paths concerned, with the matching reason. It is an upper bound, and must be worded as one. Counts are of samples.

Before it answers, it adds all sure lines to a copy of the file and calls `parse_network()`. A line that makes the file invalid becomes a question. Below level 3 it proposes `prefixes` in place of `[[tunnel]]`.

## Command, route and page

    $ sojourn suggest --last 1d
    # 41,220 samples went between north-h1 and hub-h2, and none between either and another hand-off.
    # This assumes that the circuit has no end without a probe. It could decide up to 312 unknown samples.
    # In [[probe]] "north-h1" and "hub-h2":
    circuit = "hub-north-1"

| Part | Design |
|---|---|
| `src/reports/suggest/` | One pure function for each rule, from a `Network`, rows and `ProbeView`s to suggestions. A job reads them through `reports::Source`, as incidents do. |
| Queries | One for path rows: final, `step = 0`, `with_legs`. Then flow rows, only for the `from` probes with several `to`, and for multicast receivers. |
| `GET /api/v1/suggestions` | Takes the usual window, a day by default, and `site`. It is one of the routes that may take long. It gives `network_version`, `suggestions`, `not_judged` (idle or silent probes) and `unavailable`. |
| A suggestion | `kind`, `certainty`, `table`, `names`, `toml`, `evidence` (a sentence and its counts), `could_mend`, and for a question, `question` |
| `sojourn suggest` | Prints that answer as above, or with `--format json`. It says when to apply `via` and run again. No suggestions and no data are different answers. |
| Console | A page `views/suggestions.tsx`, linked from Fleet and from the remedies for `way_unknown` and `unlisted_tunnel`. It groups by site, with a button to copy, and none to apply. |
| Manual | A recipe in `docs/routes.md`, and entries in `commands.md`, `api.md` and `openapi.json` |

## Order of work, and its tests

1. Settle the rule for `circuit` in a script, until it reaches 99% with no untrue line. Everything else is routine, and this is not.
2. Land `via` and `circuit` with the command, route and page. Test through a collector: strip a random network's file, apply the sure lines, and repeat until there are none.
   Every sure line must be true, also on shared circuits and under each of the rig's twists.
3. Add `Sightings`, and then rules 3 to 5. Test with the WireGuard traffic of `tests/system/test_tunnel_tables.py`, a VPN user who must give only a question, and a NAT before one gateway.
4. Time the route and the command at 5 sites and at 400.
