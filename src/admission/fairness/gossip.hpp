// Makes each gateway's Histories those of the whole mesh, so that a client keeps its standing wherever it
// lands, and cannot use it once at each gateway. Gateways tell each other what their own clients have just
// done. One that has just started is also sent another's histories whole.
//
// A large mesh has more sources than a gateway can remember. There, one whose requests are simply served is
// told only once it has earned more untold history than most, which then goes along.
#pragma once

#include <set>

#include "admission/cap.pb.h"
#include "admission/fairness/histories.hpp"
#include "admission/tallies.hpp"

namespace seawall::admission {

class Gossip {
 public:
  void add(SourceId source, const Activity& activity) { add(sources_, source.value, activity); }
  void add(TraitValue value, const Activity& activity) { add(traits_, value.value, activity); }
  void add_crowd(SourceId source);
  /// Twice a second, it gives the busiest of what has been added since, for so many other gateways.
  std::optional<News> take(Sources& sources, size_t others, Instant now);

 private:
  using Activities = Tallies<std::uint64_t, Activity>;

  static void add(Activities& all, std::uint64_t id, const Activity& activity);

  void tell_sources(Sources& sources, size_t others, News& news) const;

  Activities sources_;
  Activities traits_;
  std::set<std::uint64_t> crowds_;
  Instant next_;
};

News whole_histories(const Histories& histories, Instant now);
/// Whether a baseline of the first age should give way to one of the second.
bool should_inherit(double own_age_s, double other_age_s);
void learn(const News& news, Histories& histories, Instant now);

}  // namespace seawall::admission
