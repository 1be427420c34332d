// Which of the near stage's repeats of the same bytes are packets, and which are copies made before or at it.
#pragma once

#include "match/fate/twins/origins.h"

namespace sojourn::match {

/// Replaces `senders` with the packets of one kind that passed the near stage, in order of time. Earlier stages are
/// required if there are several. Returns the time within which copies that the network made before that stage may
/// follow their packets at the far one. `arrivals` lose those that are surely such copies.
Time find_senders(Window& window, Survey& survey, Origins& origins, const Group& group, const Sighting& kind,
                  std::vector<Passage>& arrivals, std::vector<Passage>& senders);

}  // namespace sojourn::match
