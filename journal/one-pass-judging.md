# Judging in one pass

**This is a plan. None of it is built, and its C++ has not been compiled.** It comes from reading the headers and main paths of `src/match` at a54dfd56, and not the body of every rule. Counts of lines and uses are measured. Costs are from a profile of d6d16959.

## The problem

98% of packets are plain, but each rule reads its whole window again, for each segment and each try. On `backbone` a record costs 8,400 ns, of which pairing across NAT takes 3,450 and balances 1,850. A prototype with no rules takes about 100. The goal is 420.

    slices -> one packet table a direction -> plain packets: one tally
                                           -> the residue and summaries: named rules, each with a guard
                                           -> rows

Stage C is the table, and stage E the summaries and rules. [`compare.py`](../docs/equal-rows.md) checks every landing.

Three facts of today's code shape both.

- **Rules read the table's memory directly.** 89 files read a group's `flow`, on 337 lines, and 75 read a block's `groups`. Many compare sightings by address. So `Group` and `Sighting` stay, at 80 bytes. The prototype's 48 would need every rule rewritten.
- **The table holds records that a verdict must not read.** So whatever the join works out is only a hint. A packet that a record beyond the window has put in the residue must get the answer that the plain path would have given.
- **A rule's reads have effects.** They decide when a second settles, and whether it is tried again with a deeper window.

## Stage C: one table, joined by portable digest

### The table

```cpp
// join/group.h
struct Group {
  uint64_t portable : 46;  // packet::portable_part_of()
  uint64_t sole : 4;       // As today.
  uint64_t crowded : 4;
  uint64_t renamed : 4;    // The stages that saw it under names[1].
  uint64_t has_kin : 1;    // Other groups have these portable bits. Each of them then has one name.
  uint64_t ordinary : 1;
  std::array<FlowId, 2> names;
  std::array<Cell, stage_count> cells;

  /// The stage must have a sighting.
  FlowId name_at(Stage stage) const { return names[renamed >> stage & 1]; }
  /// Its name at `from` if that has it in these slots, and otherwise at `to`. This is today's `flow`.
  FlowId name_in(Stage from, Stage to, SlotRange slots) const;
  int leading_zeros() const;
  std::span<const Sighting> within(Stage stage, SlotRange slots) const;
};

// join/packet_table.h, in place of GroupTable
class PacketTable {
 public:
  void add(const batch::SliceView& slice, Stage stage, Place batch, Block& block);
  void drop_before(Slot slot);

  /// Today's key, of a name and the leading bits. Remarks, rulings and the hubs' table go by it.
  uint64_t key_at(const Group& group, Stage stage) const;
  const Group* find(uint64_t portable, const FlowKey& name) const;
  /// As the probe recorded it, with the mark of that stage's name.
  uint64_t digest_at(const Group& group, Stage stage, const Sighting& seen) const;
  const FlowTable& flows() const;
};
```

A sighting's `tail` is stored without `packet::flow_mark`, so `same_bytes` holds across a NAT with no `make_alike`.

A record joins the group with its portable bits if that has no kin, and either has the record's name or lacks both its stage and a second name. Anything else makes kin: two flows with the same data at one stage, or a third name. Kin are filed by today's key, and a group that gains kin is split by name. The layout then depends on which records are joined, and not on their order.

### The residue

```cpp
// join/residue.h
enum class Oddity : uint8_t { unarrived = 1, unsent = 2, crowded = 4, has_kin = 8, remarked = 16, scattered = 32 };
using Oddities = uint8_t;

struct OddGroup {
  const Group* group;
  uint32_t index;  // In its block's list.
  Oddities oddities;
};

/// One block's groups that are not one packet, seen once at each stage, in step. It may list more, and never fewer.
std::span<const OddGroup> residue_of(const Block& block);
```

This replaces `for_each_irregular`, the pages' masks and `set_regrouped`. A new block's packets are all still in flight, so the list is made from the pages' masks when a step of the join ends, and not kept up record by record. `unarrived` says only that a stage lacks the packet. Whether it is missing or in flight is the window's to say.

### Pairing

The table notes that two names share a digest. A `Pairing` decides for one window whether they are one packet, and changes nothing in the table.

```cpp
// join/pairing.h, in place of Translation
struct PairingKey {  // All that the answer depends on, besides the input.
  Stage from, to;
  NodeSet probes;
  SlotRange slots;
  Time slack;
};

class Pairing {
 public:
  Pairing(const Track& track, const PairingKey& key, std::span<const Blindness> blind);

  /// The block's own list, unless one of its groups is an exception. Then it is a copy, with stand-ins for those.
  const GroupList& groups(const Block& block) const;
  std::span<const OddGroup> residue(const Block& block) const;
  /// For a group that came from find().
  const Group& resolve(const Group& group, Stage stage) const;

  /// Visits the groups that changed name between its stages. The legs look for those at the hubs.
  void for_each_pair(auto visit) const;
  bool has_aliases() const;
  std::span<const Alias> aliases_of(FlowId name) const;
  FlowId origin_of(FlowId name) const;

  /// Pairs earlier slots too, and overturns nothing in these.
  Pairing reaching_back(Slot begin) const;
};

// join/window.h
const Pairing& Window::pairing(const Track& track);
```

There are two kinds of exception, and the pairing owns their stand-ins. A refused pair becomes two groups. A pair from two groups, which are kin or renumbered, becomes one. Segments, tries and scouts with the same key share a pairing while no slot of it is lacking.

| In the window | Decided by |
|---|---|
| A pair of names with several packets, and no kin or rival name | Its count in the summaries |
| A pair of names with one packet | The last part of `Matchmaker::holds`, from the summaries and the residue's counts |
| Kin, or a flow with two partners | `pair_lookalikes`, on those flows, with the agreed pairs' totals in `LookRules` |
| A stranger with a missing packet's core, and other portable bits | `pair_lookalikes` on the whole window, once. `ChancePairs` ranks by the delays of all pairs. |

The second line is no corner: a thin flow often has one sample in a window. The last leaves a lane behind a renumbering firewall dear, and needs a load of its own before it is tuned.

Hubs keep their own table until stage J. J should put each group's link to its hub sightings beside the page, as crowds are, so that other lanes pay nothing.

### Where rows will change

Of C's landings, only step 3 below may change rows, and the truth checker judges each difference.

- `wan` and the legs will see the edge's sightings across a NAT. A trial of this changed 6% of backbone's segments.
- Today a busy way back is paired only as a sketch, and a busy window's earlier slots only for its strangers.
- TCP packets are kin today if only their cores agree, and so can spoil each other's votes.

## Stage E: summaries, guards and named rules

### Summaries

A slice cannot be summed up alone, since its matches lie in other slices, and some of those beyond a window. So a summary covers only a block's groups outside the residue, and says which slots it rests on.

```cpp
// join/summary.h
struct NameRun {  // A slice lists a flow's records together.
  FlowId name, far_name;
  uint32_t first, count;  // In the block's list.
  uint32_t earliest_us, latest_us;
};
struct ProbePairSum {
  Node far;
  uint32_t packets, far_frames;
  PlainPacket fastest, slowest;
};
struct SliceSummary {
  SlotRange rests_on;
  boost::container::small_vector<ProbePairSum, 2> pairs;
  std::vector<NameRun> runs;
  bool has_longer_arrival = false;  // For probes_that_lengthen_segments().
};

/// Null unless `slots` hold all that it rests on. The caller then walks that block, as it does at a window's edges.
const SliceSummary* summary_of(const Block& block, Stage to, SlotRange slots);
```

The join is the only writer. A record that puts an older group in the residue has that block summed up again. A summary knows nothing of a window's shedding, lead or loss wait, so a reader also walks a block that is shed, or whose extremes lie outside its limits.

Runs save little where most flows have one packet in a slice. Measure that on `backbone` first. If so, drop `runs`, and find a suspect's flow in each block by a search.

### The evidence

```cpp
// loss/evidence.h
class LossEvidence {
 public:
  LossEvidence(Window& window, std::span<Packet> packets);

  Window& window();
  std::span<Packet> packets();
  bool has_suspects() const;

  // Each is worked out when first asked for, and requires its input then.
  const ClockAgreement& agreement();
  Time lead();
  bool may_have_strangers();
  bool has_strange_answers();
  PacketBalance& forward();
  PacketBalance& backward();

  /// Excuses at once where a tap is caught, and keeps for later those that are only suspected.
  void distrust_around(std::vector<Blindness> misses);
  void suspect(Blindness spell);
  std::vector<Blindness> take_suspected();
  bool are_answers_unheeded = false;
};
```

`PacketBalance` keeps its questions and changes its insides. It takes its totals from summaries, and its missing packets and strangers from the residue. It opens accounts on demand, and these three replace the members that expose every match:

```cpp
Trail trail_of(Trails::Key key, uint64_t value);  // Of one flow, host, server or conversation.
std::pair<std::optional<Time>, std::optional<Time>> matches_around(Time time);  // In place of all_matches().
void for_each_account(auto visit);                // Opens them all, as today.
```

The median delay needs every match, so it becomes lazy. A quiet or thinned balance keeps today's code: the first is small, and the second is a sample.

### The table of rules

```cpp
// loss/rules.h
enum class Needs : uint8_t { nothing = 0, suspects = 1, sound_clocks = 2 };

struct LossRule {
  std::string_view name;
  Needs needs;
  /// False only if `apply` would change nothing. It reads the residue, summaries and headers. Null means always.
  bool (*guard)(LossEvidence&);
  void (*apply)(LossEvidence&);
};

/// Judging stops between two phases if no packet is still undecided.
std::span<const std::span<const LossRule>> loss_phases();

enum class Guards : uint8_t { heeded, checked };
void decide_losses(Window& window, std::span<Packet> packets, Guards guards);
```

The phases are today's early returns, and the order is today's.

| Phase | Rules |
|---|---|
| 1. What the probes say | `left_group`, `expired`, `far_blindness`, `other_settings`, `own_traffic`, `opened_mirror`, `offload` |
| 2. Other names | `rewritten`, `default_route` |
| 3. Cover | `covered`, `relayed`, `ended_tunnel`, `only_mirrored` |
| 4. Taps and the way back | `bypassed_tap`, `missed_copies`, `lacks_most`, `router_poll`, `subnet_cut_off`, `answered`, `answered_earlier`, `suspected_tap`, `noticed`, `may_leak` |
| 4, tunnels | `new_tunnel`, `opened_tunnel`, `due_in_the_dark`, `tunnel_room` |
| 4, edits | `split_connection`, `server_between`, `no_control`, `counted_through`, `moved_to_hub`, `merged_stream` |
| 5. The rest | `unowed_copy`, `axis_error`, `doubted_clock` |

`Needs::suspects` goes only where today's code tests for suspects. The others can still require input when there is none.

**A guard keeps its rule's effects.** Merely building a balance requires the deep slots if there are strangers, and the traces of hubs. So a guard that spares a balance calls `PacketBalance::require_input`, which is split from the constructor. With `Guards::checked`, a rule whose guard said no runs anyway. It must leave the packets as they were, and also the window's `lacking()`, `memory_required`, `must_join_deep` and `strangers_may_be_late`, and the route's `unreviewed`. Unit tests and `digest_judging` can ask for that through the matcher's constructor.

**Which rule spoke.** After each rule the loop writes its number into the packets that it decided, in a new `Packet::rule`. `Judgement` carries counts by rule for `analyze --explain`, outside the verdict, so no block changes. `digest_judging` prints them too, which shows the rules that no load reaches. Twins, fragments and legs also make packets unknown, in over a dozen files. They are named by their step, and stay out of the table.

## What the rules added since d6d16959 need

| Rule | It reads | So |
|---|---|---|
| Way search | For each packet, its sightings' probes and hop limits, which of them are too late for which, and the taps that may have missed it | Hop limits stay with the hubs' sightings. Stage F's cache by shape exists, in `WayFinder::answer`, but lasts one window and builds its key for each packet. Make the key one word. Keep answers longer only with the joins and trees that they read, and never for an overdue packet. |
| Its `TreeSigns` | Every crossing and arrival of a flow, plain ones too | The hubs' summaries need counts by flow, tap and hop limit. Arrivals come from `trail_of`. |
| Specimens | The blocks' `headcount` in the window, and a hash of the suspect's flow | They need no join. The name must be `name_at(from)`, and blocks must keep their evidence. The guard is that no suspect is among `those_drawn_anew`, or each one's flow is shown to cross. |
| Controls, after specimens | Trails by service, and a balance 12 s deeper | `trail_of` and `far_back` must work on summaries. |
| Stream tallies | At most 8 waymarks a block, by core | They need no join, and are the same under a NAT. The guard is a missing TCP packet. |
| Sizes | Every record of both stages, sorted, for one missing TCP packet | The join sets `has_longer_arrival` once. With `digest_at`, records of one instant keep their order, so the exception for aliases can go. That changes rows. |
| Ordinals | The plain neighbours of a missing packet in time, and up to a window of them to learn how steady the counts are | A block must give its records in order of time, sorted once, and not for each segment. Plain packets must stay readable after they are tallied. `PhotoFinish` needs the slice's own order too. |
| Tunnel room | The headers' counts of outside frames, ESP places, and strangers that are tunnels | The guard is that all three are empty. It must be by far probe, and heed `outside_tunnels`. |
| Tunnel shortfall, and outages beside tunnels | The matches around a time, trails by conversation, and the lane's missing packets over seconds | A site with one VPN user passes that guard all day. So these must run on `matches_around` and `trail_of`, and never open all accounts. |

## Folders

Each may include only those above it. `check-cluster-layers` takes a second list.

| Folder | Holds | Lines today |
|---|---|---|
| `verdict.h`, `judgement.h` | What a caller gets, and `reach` | 140 |
| `input` | Holdings, nodes, stages, reviews | 4,400 with `join` |
| `join` | The table, blocks, tracks, shedding, residue, summaries, routes, windows, pairing | |
| `ways` | Today's, with `circuits` and `carriers` | 1,600 |
| `evidence` | `Packet`, lone packets, spells, strangers, balances, partners, volumes, specimens, clock agreement, caught taps, hop limits, and the reading of notices | 5,600 |
| `fate` | Plain packets, twins, fragments, `follow` | 9,000 |
| `loss` | `LossEvidence`, the table and its rules | 6,700 |
| `rows` | Timing and tallies | 2,700 |
| `segments` | `segment`, and today's `legs` | 6,500 |
| `scout` | The writing of notices | 1,300 |
| The top | `matcher`, `lane_input`, `quiet` | 700 |

A script applied this layout to today's includes, with `input` and `join` as one, and 22 run upwards:

- Six include `matcher.h`, and one `quiet.h`. `judgement.h` should end those six.
- Eight reach the writers of notices, mostly `contradictions.h`, or run from `review` to `unchecked`. What readers and writers share moves to `input`.
- Seven are single cases: `caught` uses `fragment_counts`, `answered`, `merged` and `wildcards`; `clock_agreement` uses `neighbours`; `far_names` uses `answered`. And `carriers` uses `journey`.

`src/match` has 38,700 lines without tests, where d6d16959 had 34,300. The goal of 27,400 is thus 29% off. This plan does not get there: it deletes plumbing, and may add as much. Only the deletion of rules can, once their counts are known.

## Four owners

| Owner | Files | Stages |
|---|---|---|
| Join | `input`, `join`, `lane_input` | C, summaries, then J |
| Loss | `evidence`, `loss`, `scout` | E |
| Legs | `ways`, and `segments` but for `segment` | F, and `renamed` on the new table |
| Rows | `fate`, `rows`, `segment`, `matcher`, the top headers, `bench/judging` | G, H, I, and the wiring |

### Order of landings

Each gives equal rows, unless it says otherwise.

| Step | Who | Lands |
|---|---|---|
| 0 | Rows, while the others hold still | One script that moves the files, with the check of layers and a list of its exceptions. Save the digests before it. |
| 1 | Join | `name_at`, `name_in`, `key_at`, `digest_at`, `residue_of` and `Window::pairing`, as thin layers over today's table and `Translation` |
| 1 | Loss | `LossEvidence` and the table, with no guards. Rules keep their signatures behind lambdas. |
| 1 | Legs, Rows | The exact savings that were tried: remember `may_pass_on`, and check a try's last missing packet first |
| 2 | Each, in their own files | Every read of `flow`, `key` and `groups` goes through step 1's calls, and so does every use of `Translation`, as in `renamed`, `crossing_memo` and `disputes`. Join then makes those members private, so the compiler finds any that are left. |
| 2 | Join | Summaries, on today's table. They are null while a `Translation` has pairs. |
| 3 | Join, **alone: it changes rows** | `PacketTable` and `Pairing`. `Translation` goes. Save new digests. |
| 3, beside it | Loss | Guards, one a commit, and then balances on summaries |
| 3, beside it | Legs, Rows | F, and one tally for all segments (H) |
| 4 | Rows, **alone: it changes rows** | Plain twins (G) |
| 4 | Loss | Rules that nothing reaches are deleted, and so are the lambdas and the exceptions to the layers. |
| 5 | Join | J, once no `mutable` cache is left in a block or a holding |

Step 2 is on the critical path, and is the easiest to get wrong unseen: on today's table `name_at` gives the same for every stage. So make `name_at` assert that its stage has a sighting, and run step 3's branch against the NAT mixes early.

## Open risks

- **Splitting a group that gains kin** must mend its blocks' lists. A scan or a shared heartbeat could make that the usual case, so time `scan` and `heartbeats` before and after.
- **A NAT at both ends** gives three names, and takes the slow path. If that matters, `names` needs a third.
- **`compare.py` does not cover** provisional rows, re-reads or open reviews. The seeded simulation must pass at each landing too.
- **The estimates end at 450 to 650 ns,** short of the goal. Profile again after step 3.
