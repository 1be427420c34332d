#include "match/fate/loss/one_way.h"

#include "match/fate/loss/caught.h"

namespace sojourn::match {

bool lacks_most_packets(const Window& window, const Stretch& stretch, const std::function<PacketBalance&()>& forth,
                        const std::function<PacketBalance&()>& back) {
  if (records_in(stretch.track.blocks(stretch.from, window.slots)) > 0 ||
      stretch.track.blocks(stretch.to, window.slots).empty())
    return false;
  const PacketBalance& balance = back();
  if (balance.matched() > 0 || !balance.unarrived().empty()) return false;
  // A tap that traces the way back does see it, under other addresses.
  if (std::ranges::any_of(balance.strangers(), &Unmatched::is_traced)) return false;
  // Routers send ICMP from anywhere.
  std::vector<const Unmatched*> lacked = unexplained_strangers(stretch, balance);
  std::erase_if(lacked, [](const Unmatched* one) { return one->account->is_icmp(); });
  if (lacked.size() <= more_than_strays) return false;
  // An outage that stills the way back as well is no fault of the tap.
  const Time from = lacked.front()->at;
  const Time to = std::min(lacked.back()->at, forth().missing_until());
  const Trails all(forth(), all_together);
  return all.at(0).matched_within(from, to) < between(forth().missing(), from, to).size();
}

}  // namespace sojourn::match
