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
constexpr std::uint64_t kLeastCases = 20;
/// For so many events, a summary holds the records of a connection that was lost.
constexpr size_t kMostEvidence = 30;

/// A site fault, an announcement change or a shift.
struct Cause {
  Instant at;
  int site = kNoSite;
  bool failure = false;
  std::string name;
  history::Record record;
};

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
    Instant& last = last_change[run.site_of(change.site)];
    if (change.at < run.zero || change.at - last < 1s) continue;
    last = change.at;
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
  SurvivalCheck(const Run& run, Summary& summary)
      : run_(run),
        figures_(summary.counts.connections),
        moves_(summary.counts.moves),
        displaced_(summary.displaced),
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
    list_displaced();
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

  /// Machines of one site that fail together are one event, or each might have too few cases to be judged.
  [[nodiscard]] const Cause* event_of(const Cause& cause) const {
    const auto begin = std::ranges::lower_bound(causes_, cause.at - 500ms, {}, &Cause::at);
    const auto first = std::find_if(begin, causes_.end(), [&](const Cause& other) {
      return &other == &cause ||
             (cause.failure && other.failure && other.site != cause.site && is_at_site_of(other, cause.site));
    });
    return &*first;
  }

  /// Any change at one machine makes its routers deal the flows of all its siblings anew.
  [[nodiscard]] bool is_at_site_of(const Cause& cause, int machine) const {
    return cause.site != kNoSite && run_.site_of(cause.site) == run_.site_of(machine);
  }

  /// The latest event at either site, or else the latest of all.
  [[nodiscard]] const Cause* cause_of_move(int old_site, const ClientPacket& moved) const {
    const auto end = std::ranges::upper_bound(causes_, moved.at, {}, &Cause::at);
    const bool old_site_failed = !run_.health.sites[old_site].working.contains(moved.at);
    for (auto cause = std::make_reverse_iterator(end); cause != causes_.rend(); ++cause) {
      if (old_site_failed ? cause->failure && cause->site == old_site
                          : is_at_site_of(*cause, old_site) || is_at_site_of(*cause, moved.site) ||
                                cause->site == kNoSite) {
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
    Outcomes& outcomes = outcomes_[event_of(cause)];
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

  /// The events that cost this part the most come first, and get the evidence.
  void list_displaced() {
    std::vector<std::pair<const Cause*, Outcomes>> events(outcomes_.begin(), outcomes_.end());
    std::ranges::sort(events, std::greater(), [](const auto& event) { return event.second.lost.size(); });
    for (const auto& [cause, outcomes] : events) {
      Displaced& event = displaced_.emplace_back(
          Displaced{run_.seconds(cause->at), cause->name, outcomes.cases, outcomes.lost.size()});
      if (outcomes.lost.empty()) continue;
      event.example = run_.describe(*outcomes.lost.front());
      if (displaced_.size() > kMostEvidence) continue;
      std::vector<history::Record> evidence{cause->record};
      for (const ConnectionStory* story : outcomes.lost | std::views::drop(1) | std::views::take(10))
        evidence.emplace_back(*story->connection);
      event.evidence = evidence_lines(run_, cause->at, run_.evidence(*outcomes.lost.front()) + evidence);
    }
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
      if (excuse != Excuse::unheard) report("strict hang", describe(excuse));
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
  std::vector<Displaced>& displaced_;
  Findings findings_;
  std::vector<Cause> causes_;
  std::map<const Cause*, Outcomes> outcomes_;
};

void add_to(Displaced& sum, const Displaced& more) {
  sum.cases += more.cases;
  sum.lost += more.lost;
  if (more.lost == 0 || !sum.evidence.empty()) return;
  sum.at_s = more.at_s;
  sum.example = more.example;
  sum.evidence = more.evidence;
}

void check_share(const Displaced& event, report::Promise& promise) {
  if (event.lost <= kMostLost * event.cases) return;
  const std::string kind = "too few survived";
  const std::string summary = fmt::format("{} of the {} connections displaced by {} were lost, such as {}",
                                          event.lost, event.cases, event.cause, event.example);
  add_findings(promise, {.violations_by_kind = {{kind, 1}},
                         .examples = {{event.at_s, kind, summary, event.evidence}}});
}

}  // namespace

report::Promise check_survival(const Run& run, Summary& summary) {
  return SurvivalCheck(run, summary).judge();
}

report::Promise check_survivors(const std::vector<Displaced>& displaced) {
  std::map<std::pair<double, std::string>, Displaced> events;
  for (const Displaced& part : displaced)
    add_to(events.try_emplace({part.at_s, part.cause}, Displaced{part.at_s, part.cause}).first->second, part);
  report::Promise promise;
  Displaced pooled{.cause = "smaller events taken together"};
  for (const auto& [when, event] : events)
    event.cases >= kLeastCases ? check_share(event, promise) : add_to(pooled, event);
  check_share(pooled, promise);
  return promise;
}

}  // namespace seawall::lab::checks
