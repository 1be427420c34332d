# A console that says only what is true

Used as an operator would use it, 0.3.0's console said about fifteen untrue things over right rows. They had five causes.

| Cause | What it gave | Now |
|---|---|---|
| It added rows up itself | Shares and counts on different bases; errors without the histogram's | Every sum is a `step=all` answer or the matrix's total. One function makes a time and its error. |
| A missing row was always "no samples" | A dead probe, a blind tap or a stale page read as idle | One function tells "no samples", "not yet" and "not known" apart, for cells, tables and strips |
| Each view read the URL's time itself | Future, unfinished and unreadable periods | The frame parses it once, and a view gets a valid period or is not shown |
| The status was drawn over any period | Today's notices on last week's rows | Notices come from the rows on screen. The status adds to them only for the time that it covers. |
| One headline for a window | Two bursts as one mild one | Spells, below |

## Finding spells of loss

Each method got 500 random five-minute paths for each case, with 0.1% background loss. A run is right if it finds just the
planted spells, with both ends within 2 s or a tenth of their length. The script was not kept.

| Case, and samples a second | Shortest spell with 90% of the losses (0.3.0) | Join lossy seconds up to 3 s apart | Cut where the share changes |
|---|---|---|---|
| Two 8 s bursts of 30%, 50 | 0% | 65% | 100% |
| The same, 5 | 0% | 94% | 94% |
| 2% for 200 s, 50 | 86% | 10% | 100% |
| Background alone, 200 | 100% | 4% | 100% |
| Background alone, 1,000 | 100% | 22% | 100% |

Any fixed gap suits one traffic rate only. The best partition into binomial levels has one constant, the price of a cut,
and it also says when the rows hold no evidence of a start: the spell is then the first level. It is quadratic, which
costs 13 ms for a view's 720 rows. Losses in these cases are independent, which favours it. The demo's are not, so
neighbouring levels within a factor of 5 are joined.

That was not enough on three days of history. At an hour a point, a two-minute outage read "3.33% within 07:00 to
08:00". Each spell shown is now sought again in finer rows, and that one reads "100%, 07:33:20 to 07:35:19". A burst that is
under 0.3% of its row is still not found, as at a day a point.

## One dead probe emptied Flows

The API leaves out a sum that lacks some provisional seconds, and a ranking does not match them on demand.

| Option | Outcome |
|---|---|
| Keep the short sums in rankings | One line, but a ranked loss could then shrink from one answer to the next, which a cluster test forbids |
| Ask again with `state=final` | Empty: a sum is final only if all of its seconds are |
| Ask for the time before the holdup, and for final rows since | Chosen. Two more queries, only while a lane is incomplete, and each such row says what time it covers. |

## The wrong clock was blamed

The fault was the collector's. A direction kept the first blame that it met, which was egress's. It now keeps each kind of
fault, as text, so the collectors' wire format is unchanged. The console picks those whose probe is an end of the rows
shown. Listing them all in Fleet gave six lines for one lost source in the demo, so probes that only borrow their site's
time are left out there when a lender is at fault.

## Wrong guesses

- **The holdups say what is late.** Not when the probes of both sites have stopped: nothing is open then, so nothing is
  held up. Each probe's `reported_through` covers that.
- **A filter was lost by touch because its link was stale.** That was half of it. With the link fixed, leaving the box
  emptied the list, the page scrolled back, and the tap landed on a drop-down list.
- **Paths over 1% are a good alarm.** At 250 sites, background loss takes one of some thin path's few samples all the
  time. The tile now needs the whole range above 1%, and three losses.
- **Keys on rows keep the focus.** A ranking moves and drops rows, so a list stops refreshing while it has the keyboard.
