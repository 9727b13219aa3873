// Promise 5: connections whose site changed or failed survive, the rest are reset, and no answer is damaged.
#include <algorithm>
#include <ranges>
#include <set>

#include "lab/checks/checks.hpp"
#include "lab/checks/findings.hpp"
#include "lab/checks/waits.hpp"
#include "lab/history/described.hpp"

namespace seawall::lab::checks {
namespace {

using history::Attempt;
using history::ClientPacket;
using history::Ending;
using history::kNoSite;

/// Fewer connections than this make no share, so smaller events are pooled.
constexpr size_t kLeastCases = 20;

/// A site fault, an announcement change or a shift.
struct Cause {
  Instant at;
  int site = kNoSite;
  bool failure = false;
  std::string name;
  history::Record record;
};

/// Those that sent only to dead sites count neither way.
struct Outcomes {
  size_t cases = 0;
  std::vector<const ConnectionStory*> lost;
};

std::vector<Cause> find_causes(const Run& run) {
  std::vector<Cause> causes;
  for (const Outage& outage : run.health.outages) {
    const history::Fault& fault = *outage.fault;
    if (fault.action == history::Action::shift) {
      causes.push_back({fault.at, kNoSite, false, "a shift", fault});
      if (outage.span.until != kNever)
        causes.push_back({outage.span.until, kNoSite, false, "the end of a shift", fault});
    } else if (fault.target.kind == history::NodeKind::site &&
               (outage.stops_node() || outage.cuts_node_off())) {
      const int site = fault.target.index;
      causes.push_back({fault.at, site, true,
                        fmt::format("{} at {}", history::name_of(fault.action), run.site_name(site)), fault});
    }
  }
  std::vector<Instant> last_change(run.setup.sites.size(), kAlways);
  for (const history::Announcement& change : run.all<history::Announcement>()) {
    if (change.at < run.zero || change.at - last_change[change.site] < 1s) continue;
    last_change[change.site] = change.at;
    causes.push_back({change.at, change.site, false,
                      "a change of announcements at " + run.site_name(change.site), change});
  }
  std::ranges::sort(causes, {}, &Cause::at);
  return causes;
}

using Packets = std::span<const ClientPacket* const>;

/// No route changes and changes back within a second.
bool is_alternating(Packets packets) {
  for (size_t first = 0; first < packets.size(); ++first) {
    bool left = false;
    for (const ClientPacket* later : packets.subspan(first)) {
      if (later->at - packets[first]->at > 1s) break;
      if (left && later->site == packets[first]->site) return true;
      left |= later->site != packets[first]->site;
    }
  }
  return false;
}

/// The latest site other than that of the last packet.
std::optional<int> other_site(Packets packets) {
  for (const ClientPacket* packet : packets | std::views::reverse) {
    if (packet->site != packets.back()->site) return packet->site;
  }
  return std::nullopt;
}

const char* describe(Excuse excuse) {
  constexpr std::array kTexts = {"timed out, and nothing arrived once its next bytes were lost",
                                 "timed out, and no packet with its cookie arrived",
                                 "timed out too soon after it was heard or made progress"};
  return kTexts.at(static_cast<size_t>(excuse));
}

class SurvivalCheck {
 public:
  SurvivalCheck(const Run& run, report::Report& report)
      : run_(run),
        figures_(report.connections.emplace()),
        moves_(report.timeline.moves),
        findings_(run),
        causes_(find_causes(run)) {
    moves_.assign(run.length_s, 0);
  }

  report::Promise judge() {
    for (const ConnectionStory& story : run_.connections) {
      if (!story.was_established()) continue;
      ++figures_.opened;
      follow_moves(story);
      check_ending(story);
      for (const Attempt* attempt : story.attempts) check_bytes(*attempt);
    }
    check_shares();
    return findings_.promise();
  }

 private:
  void follow_moves(const ConnectionStory& story) {
    std::vector<const ClientPacket*> routed;
    std::ranges::copy_if(story.packets, std::back_inserter(routed),
                         [](const ClientPacket* packet) { return packet->site != kNoSite; });
    const bool alternates = is_alternating(routed);
    std::set<const Cause*> counted;
    for (size_t index = 0; index < routed.size(); ++index) {
      const ClientPacket& packet = *routed[index];
      const ClientPacket* next = index + 1 < routed.size() ? routed[index + 1] : nullptr;
      const Instant until = next != nullptr ? next->at : story.connection->at;
      if (const Cause* failure =
              failure_at(packet.site, std::max(packet.at, story.connection->established), until)) {
        if (counted.insert(failure).second) add_case(story, *failure, failure->at);
      } else if (next != nullptr && next->site != packet.site && next->at > story.connection->established) {
        if (alternates && next->site == other_site(std::span(routed).first(index + 1)).value_or(next->site))
          continue;
        const Cause* cause = cause_of_move(packet.site, *next);
        if (cause != nullptr && counted.insert(cause).second) add_case(story, *cause, next->at);
      }
    }
  }

  [[nodiscard]] const Cause* failure_at(int site, Instant from, Instant until) const {
    for (auto cause = std::ranges::lower_bound(causes_, from, {}, &Cause::at);
         cause != causes_.end() && cause->at < until; ++cause) {
      if (cause->failure && cause->site == site) return &*cause;
    }
    return nullptr;
  }

  /// The latest event at either site, or else the latest of all.
  [[nodiscard]] const Cause* cause_of_move(int old_site, const ClientPacket& moved) const {
    const auto end = std::ranges::upper_bound(causes_, moved.at, {}, &Cause::at);
    const bool old_site_failed = !run_.health.sites[old_site].working.contains(moved.at);
    for (auto cause = std::make_reverse_iterator(end); cause != causes_.rend(); ++cause) {
      if (old_site_failed ? cause->failure && cause->site == old_site
                          : cause->site == old_site || cause->site == moved.site || cause->site == kNoSite) {
        return &*cause;
      }
    }
    return end == causes_.begin() ? nullptr : &*std::prev(end);
  }

  void add_case(const ConnectionStory& story, const Cause& cause, Instant at) {
    const bool survived = story.last_answer() > at;
    // One that lost its gateway is owed a reset, wherever its packets go.
    if (!survived && (story.connection->ending == Ending::closed || run_.may_have_lost_gateway(story)))
      return;
    findings_.add_cases(cause.failure ? "site failed" : "moved between live sites");
    if (const auto second = run_.second_of(at)) ++moves_[*second];
    ++figures_.moved;
    figures_.moved_survived += survived ? 1 : 0;
    figures_.site_failed += cause.failure ? 1 : 0;
    figures_.site_failed_survived += cause.failure && survived ? 1 : 0;
    if (story.connection->established > cause.at) return;  // The share is of those that were open before.
    if (!survived && sent_only_to_dead_sites(story, at)) return;
    Outcomes& outcomes = outcomes_[&cause];
    ++outcomes.cases;
    if (!survived) outcomes.lost.push_back(&story);
  }

  [[nodiscard]] bool sent_only_to_dead_sites(const ConnectionStory& story, Instant since) const {
    return story.connection->ending == Ending::timeout &&
           std::ranges::none_of(story.packets, [&](const ClientPacket* packet) {
             return packet->at >= since && packet->site != kNoSite &&
                    run_.health.sites.at(packet->site).working.contains(packet->at);
           });
  }

  void check_shares() {
    Outcomes pooled;
    const Cause* first_pooled = nullptr;
    for (const auto& [cause, outcomes] : outcomes_) {
      if (outcomes.cases >= kLeastCases) {
        check_share(outcomes, *cause, cause->name);
        continue;
      }
      if (first_pooled == nullptr && !outcomes.lost.empty()) first_pooled = cause;
      pooled.cases += outcomes.cases;
      pooled.lost.insert(pooled.lost.end(), outcomes.lost.begin(), outcomes.lost.end());
    }
    if (first_pooled != nullptr) check_share(pooled, *first_pooled, "smaller events taken together");
  }

  void check_share(const Outcomes& outcomes, const Cause& cause, std::string_view name) {
    if (outcomes.lost.size() <= kMostLost * std::max(outcomes.cases, kLeastCases)) return;
    std::vector<history::Record> evidence{cause.record};
    for (const ConnectionStory* story : outcomes.lost | std::views::drop(1) | std::views::take(10))
      evidence.emplace_back(*story->connection);
    const ConnectionStory& example = *outcomes.lost.front();
    findings_.add_violation("too few survived", cause.at,
                            fmt::format("{} of the {} connections displaced by {} were lost, such as {}",
                                        outcomes.lost.size(), outcomes.cases, name, run_.describe(example)),
                            run_.evidence(example) + evidence);
  }

  void check_ending(const ConnectionStory& story) {
    const history::Connection& connection = *story.connection;
    const auto report = [&](std::string_view kind, std::string_view what) {
      findings_.add_violation(kind, connection.at, fmt::format("{} {}", run_.describe(story), what),
                              run_.evidence(story));
    };
    if (connection.ending == Ending::tls_failure)
      report("TLS failure", "failed in TLS: " + connection.detail);
    if (connection.ending == Ending::garbled)
      report("garbled answer", "read bytes that answer none of its requests " + connection.detail);
    if (hung(run_, story)) {
      ++figures_.hung;
      ++figures_.hung_strict;
      findings_.add_cases("timed out");
      report("hang", "timed out, though its packets reached a working site");
    } else if (connection.ending == Ending::timeout) {
      const Excuse excuse = excuse_for_timeout(run_, story);
      ++(excuse == Excuse::unheard ? figures_.timed_out_unheard : figures_.timed_out_heard);
      figures_.hung_strict += excuse == Excuse::unheard ? 0 : 1;
      findings_.add_cases(describe(excuse));
    }
    if (connection.ending != Ending::reset) return;
    if (connection.bytes_acked > 0 || story.last_answer()) {  // or else it is a refusal
      ++figures_.reset;
      findings_.add_cases("reset");
    }
    if (const Duration wait = last_wait(run_, story); wait > kResetDeadline) {
      report("late reset", fmt::format("was reset {:.1f} s after its next packet reached a working site",
                                       to_seconds(wait)));
    }
  }

  void check_bytes(const Attempt& attempt) {
    const RequestStory& story = run_.story_of(attempt);
    const history::Receipt* receipt = story.answer_read_by(attempt);
    if (receipt == nullptr || is_whole(attempt, *receipt)) return;
    if (receipt->look_alike && attempt.ending == Ending::answered) return;  // promise 4 reports it
    if (!attempt.intact || attempt.body_bytes > receipt->body_bytes) {
      findings_.add_violation("damaged answer", attempt.at,
                              fmt::format("request {} read other bytes than were sent", attempt.request),
                              story.evidence());
    } else if (attempt.ending == Ending::answered) {
      findings_.add_violation("cut answer", attempt.at,
                              fmt::format("request {} took {} of {} bytes for a whole answer",
                                          attempt.request, attempt.body_bytes, receipt->body_bytes),
                              story.evidence());
    }
  }

  const Run& run_;
  report::Connections& figures_;
  report::Series& moves_;
  Findings findings_;
  std::vector<Cause> causes_;
  std::map<const Cause*, Outcomes> outcomes_;
};

}  // namespace

report::Promise check_survival(const Run& run, report::Report& report) {
  return SurvivalCheck(run, report).judge();
}

}  // namespace seawall::lab::checks
