#include "store/archive/query/day_episodes.h"

#include "results/episodes/find.h"

namespace sojourn::store {
namespace {

using results::Episode;
using results::Trouble;

constexpr Format day_format{"a day's episodes", 1};
constexpr Format week_format{"a week's episodes", 1};
constexpr Second day_length = resolution_of(Tier::episode_days);

/// A week keeps its days apart, and so gives the same episodes as they do. It lists those that have rows.
struct DayOfAWeek {
  uint8_t number = 0;
  results::Segments segments = 0;  ///< Of those rows.
  EpisodesByRow around;
};
using Week = std::vector<DayOfAWeek>;

/// These can last for months, and are plain runs of seconds. So they are cut at midnight and joined again.
bool is_a_run(const Episode& one) { return one.trouble == Trouble::blind_tap || one.trouble == Trouble::bad_clock; }

bool may_have_moved(const results::Figures& row) {
  return std::ranges::any_of(row.timeline.states().minutes(),
                             [](const results::Minutes& run) { return ((run.good | run.unclear) & run.proven) != 0; });
}

std::vector<Episode> episodes_around(Range period, const results::Figures& row) {
  std::vector<Episode> episodes = find_episodes(row.trace, row.timeline);
  std::erase_if(episodes, [&](const Episode& one) {
    return one.trouble == Trouble::moved || one.trouble == Trouble::relief ||
           (is_a_run(one) && !overlap(period, {one.start, one.end}));
  });
  for (Episode& one : episodes) {
    if (!is_a_run(one) || (one.start >= period.begin && one.end <= period.end)) continue;
    one.start = std::max(one.start, period.begin);
    one.end = std::min(one.end, period.end);
    if (one.trouble == Trouble::bad_clock)
      one.sent = static_cast<uint64_t>(results::Volumes(row.trace.volumes).between(one.start, one.end));
  }
  return episodes;
}

Result<EpisodesByRow> episodes_in(std::span<const results::LazySheet> sheets, Range period,
                                  results::Segments segments) {
  EpisodesByRow found;
  results::Labels labels;
  results::MergeRules rules{.roll_up = true, .by_carrier = true, .traces = true};
  rules.wants_label = [segments](const results::Label& label) {
    return (segments & results::only(label.segment)) != 0;
  };
  const auto find = [&](const FlowKey&, std::span<const results::Figures* const> rows) {
    for (const results::Figures* row : rows) {
      std::vector<Episode> episodes = episodes_around(period, *row);
      if (!episodes.empty() || may_hide_trouble(*row) || may_have_moved(*row))
        found[row_name(*row, labels)] = std::move(episodes);
    }
    return true;
  };
  SOJOURN_TRY(results::SheetMerger(labels).merge(sheets, rules, find));
  return found;
}

bool any_crosses(const EpisodesByRow& all, Second time) {
  const auto crosses = [time](const Episode& one) {
    return !is_a_run(one) && one.start <= time && std::max(one.end, one.quiet_until) >= time;
  };
  return std::ranges::any_of(all, [&](const auto& row) { return std::ranges::any_of(row.second, crosses); });
}

EpisodesByRow starting_in(Range times, EpisodesByRow all) {
  for (auto& [row, episodes] : all)
    std::erase_if(episodes, [&](const Episode& one) { return !times.contains(one.start); });
  return all;
}

/// The order in which find_episodes() lists the kinds.
auto place_of(const Episode& one) {
  const int kind = one.watch != 0                   ? 3
                   : one.trouble == Trouble::outage ? (one.suspected ? 2 : 0)
                   : one.trouble == Trouble::loss   ? (one.suspected ? INT32_MAX : 1)
                                                    : 2 + static_cast<int>(std::min(one.trouble, Trouble::moved));
  return std::tuple<int, uint32_t, const match::Cause&>(kind, one.watch, one.cause);
}

class Finder {
 public:
  Finder(Plan& plan, const Walk::Ref& any)
      : plan_(plan), any_(any), window_(plan.grid().window()), segments_(segments_of(plan.query())) {}

  Result<> read_days(Walk& walk, std::span<const Walk::Ref> refs) {
    RangeSet with_rows;
    RangeSet in_weeks;
    std::map<Second, const Walk::Ref*> stored;
    for (const Walk::Ref& ref : refs) {
      const Tier tier = ref.opened->source->tier();
      if (tier == Tier::episode_weeks) {
        SOJOURN_TRY(read_week(walk, ref));
        in_weeks.add(period_at(tier, ref.entry->time));
      } else if (tier == Tier::episode_days) {
        stored[ref.entry->time] = &ref;
      } else if (tier != Tier::path_weeks) {
        with_rows.add(period_at(Tier::episode_days, ref.entry->time));
      }
    }
    for (const Range& days : (with_rows & plan_.episode_days()) - in_weeks) {
      for (Second start = days.begin; start < days.end; start += day_length) {
        auto around = stored.contains(start) ? read_stored<EpisodesByRow>(walk, *stored[start], day_format)
                                             : find_around({start, start + day_length});
        SOJOURN_TRY(around);
        take_day(start, std::move(*around));
      }
    }
    return {};
  }

  Result<EpisodesByRow> find_all() && {
    for (Second reached = window_.begin; reached < window_.end;) {
      if (days_.contains(reached)) {
        add(days_[reached]);
        reached += day_length;
      } else {
        SOJOURN_TRY(add_stretch_from(reached).map([&](Second end) { reached = end; }));
      }
    }
    return std::move(all_);
  }

 private:
  template <typename Stored>
  static Result<Stored> read_stored(Walk& walk, const Walk::Ref& ref, const Format& format) {
    return walk.read(ref).and_then([&](const SharedBytes& bytes) { return unpack<Stored>(format, bytes); });
  }

  Result<> read_week(Walk& walk, const Walk::Ref& ref) {
    return read_stored<Week>(walk, ref, week_format).map([&](Week week) {
      for (DayOfAWeek& day : week) {
        if ((day.segments & segments_) != 0) take_day(ref.entry->time + day.number * day_length, std::move(day.around));
      }
    });
  }

  void take_day(Second start, EpisodesByRow around) {
    std::erase_if(around, [&](const auto& row) { return (segments_ & results::only(row.first.segment)) == 0; });
    if (!any_crosses(around, start) && !any_crosses(around, start + day_length))
      days_.insert_or_assign(days_.end(), start, starting_in({start, start + day_length}, std::move(around)));
  }

  Result<EpisodesByRow> find_around(Range period) {
    EpisodesByRow found;
    const Range reach = reach_of(Tier::episode_days, period);
    const auto find = [&](Walk& walk, std::span<const Walk::Ref> refs) {
      return episodes_in(walk.sheets_of(refs), period, segments_).map([&](EpisodesByRow some) {
        found = std::move(some);
      });
    };
    SOJOURN_TRY(plan_.walk_behind(any_, reach, {.interval_at = [reach](Second) { return reach; }}, find));
    return found;
  }

  /// It runs to a day that stands alone, and that none of its episodes lasts into. Returns its end.
  Result<Second> add_stretch_from(Second start) {
    for (Second least_end = start;;) {
      const auto next = days_.lower_bound(least_end);
      const Second end = next == days_.end() ? window_.end : next->first;
      auto found = find_around({start, end});
      SOJOURN_TRY(found);
      const EpisodesByRow own =
          starting_in({start == window_.begin ? all_time.begin : start, end == window_.end ? all_time.end : end},
                      std::move(*found));
      if (end == window_.end || !any_crosses(own, end)) {
        add(own);
        return end;
      }
      least_end = end + 3 * (end - start);
    }
  }

  void add(const EpisodesByRow& more) {
    for (const auto& [row, episodes] : more) {
      std::vector<Episode>& earlier = all_[row];
      for (const Episode& one : episodes) {
        const auto is_its_start = [&](const Episode& other) {
          return other.end == one.start && other.trouble == one.trouble && other.cause == one.cause &&
                 other.suspected == one.suspected;
        };
        const bool may_be_cut = is_a_run(one) && one.start % day_length == 0;
        const auto start = may_be_cut ? std::find_if(earlier.rbegin(), earlier.rend(), is_its_start) : earlier.rend();
        if (start == earlier.rend()) {
          earlier.push_back(one);
        } else {
          start->end = one.end;
          start->sent += one.sent;
        }
      }
    }
  }

  Plan& plan_;
  const Walk::Ref& any_;
  Range window_;
  results::Segments segments_;
  std::map<Second, EpisodesByRow> days_;  ///< Those that stand alone, by start.
  EpisodesByRow all_;
};

}  // namespace

RowName row_name(const results::Figures& row, const results::Labels& labels) {
  const results::Label& label = labels[row.terms.label];
  return {label.segment, labels.probe(label.from), std::string(labels.carrier_of(row.terms.label))};
}

Result<Bytes> encode_episodes(const Pack& shortcut, Walk& walk, std::span<const Walk::Ref> refs) {
  Week week;
  for (uint8_t number = 0; number * day_length < resolution_of(shortcut.tier); ++number) {
    const Range day = period_at(Tier::episode_days, shortcut.times.begin + number * day_length);
    const Range reach = reach_of(Tier::episode_days, day);
    std::vector<Walk::Ref> in_reach;
    results::Segments segments = 0;
    for (const Walk::Ref& ref : refs) {
      if (reach.contains(ref.entry->time)) in_reach.push_back(ref);
      if (day.contains(ref.entry->time)) segments |= ref.entry->segments;
    }
    auto around = episodes_in(walk.sheets_of(in_reach), day, results::every_segment);
    SOJOURN_TRY(around);
    if (shortcut.tier == Tier::episode_days) return pack(day_format, *around);
    if (segments != 0) week.push_back({number, segments, std::move(*around)});
  }
  return pack(week_format, week);
}

Result<EpisodesByRow> episodes_by_days(Plan& plan, Walk& walk, std::span<const Walk::Ref> refs) {
  Finder finder(plan, refs.front());
  SOJOURN_TRY(finder.read_days(walk, refs));
  return std::move(finder).find_all();
}

std::vector<Episode> with_moves(std::vector<Episode> episodes, const results::Timeline& timeline) {
  std::ranges::move(results::find_moves(timeline.states()), std::back_inserter(episodes));
  std::ranges::stable_sort(episodes, {}, place_of);
  return episodes;
}

}  // namespace sojourn::store
