#include "lab/checks/refusals.hpp"

#include <algorithm>

#include "lab/checks/waits.hpp"

namespace seawall::lab::checks {
namespace {

using history::Attempt;
using history::Ending;

class RefusalCheck {
 public:
  RefusalCheck(const Run& run, const LiveCaps& caps, Findings& findings)
      : run_(run), caps_(caps), findings_(findings) {}

  report::Refusals judge() {
    for (const ConnectionStory& story : run_.connections) check_connection(story);
    for (const RequestStory& story : run_.requests) check_refused_request(story);
    return figures_;
  }

 private:
  void check_connection(const ConnectionStory& story) {
    const history::Connection& connection = *story.connection;
    if (story.attempts.empty()) return;
    if (connection.ending == Ending::refused)
      add_refusal(story, *story.attempts.front(), "at the SYN", figures_.at_syn);
    Instant turn = kAlways;  // when the application's answers to earlier requests were out of the way
    for (const Attempt* attempt : story.attempts) {
      if (is_refusal(*attempt)) {
        add_refusal(story, *attempt, "with 503", figures_.with_503);
        check_time_to_refusal(story, *attempt, turn);
      } else if (is_refused_stream(*attempt)) {
        // Behind a GOAWAY it is as a request behind an answer that closes its connection.
        if (connection.ending != Ending::hung_up)
          add_refusal(story, *attempt, "as a stream", figures_.with_503);
      } else {
        check_time_to_receipt(story, *attempt, turn);
        // Streams are sent side by side, so each is timed as if it had a connection of its own.
        if (!connection.http2) turn = attempt->ending == Ending::answered ? attempt->at : kNever;
      }
    }
    if (!story.was_established()) return check_unopened(story);
    findings_.add_cases("handshakes");
    if (story.last_answer()) return;

    const bool cut_short = (connection.ending == Ending::reset || connection.ending == Ending::hung_up) &&
                           path_was_flawless(story) && !gateway_failed(story);
    if (connection.ending == Ending::reset && connection.bytes_acked == 0) {
      if (cut_short)
        add_refusal(story, *story.attempts.front(), "after the handshake", figures_.after_handshake);
    } else if (cut_short || (hung(run_, story) && !lacked_bytes(run_, story))) {
      findings_.add_violation(
          "half-accepted", connection.at,
          fmt::format("{} finished its handshake, had {} bytes acknowledged, and {} with neither answer nor "
                      "refusal",
                      run_.describe(story), connection.bytes_acked, cut_short ? "was closed" : "timed out"),
          run_.evidence(story));
    }
  }

  void check_unopened(const ConnectionStory& story) {
    if (!syns_were_ignored(run_, story)) return;
    findings_.add_violation(
        "SYN ignored", story.connection->at,
        fmt::format("the SYNs of {} reached a working site, and got neither handshake nor reset",
                    run_.describe(story)),
        run_.evidence(story));
  }

  [[nodiscard]] bool gateway_failed(const ConnectionStory& story) const {
    return std::ranges::any_of(run_.possible_gateways(story), [&](const GatewayHealth& gateway) {
      return gateway.failing.touches(story.connection->dialled, story.connection->at);
    });
  }

  [[nodiscard]] bool path_was_flawless(const ConnectionStory& story) const {
    return std::ranges::all_of(story.packets, [&](const history::ClientPacket* packet) {
      return packet->syn ||
             (packet->fate == history::Fate::delivered &&
              run_.health.sites.at(packet->site).working.covers(packet->at, story.connection->at));
    });
  }

  void add_refusal(const ConnectionStory& story, const Attempt& attempt, std::string_view how,
                   std::uint64_t& figure) {
    findings_.add_cases("refusals");
    if (run_.second_of(attempt.at)) ++figure;
    if (attempt.at >= run_.zero && run_.story_of(attempt).is_clean()) check_need(story, attempt, how);
  }

  /// Excess may wait for kRefusalDeadline, so that long after it the origins can still be full. Whether the
  /// client's own origin had room does not matter.
  void check_need(const ConnectionStory& story, const Attempt& attempt, std::string_view how) {
    const Instant at = attempt.at;
    const Instant from = std::max(attempt.sent, at - kRefusalDeadline) - kRefusalDeadline;
    if (!run_.health.ledger_majority.covers(from - kCapWindow, at)) return;
    const double offered = caps_.offered(from - kCapWindow, at);
    if (caps_.demand.peak(from, at) >= kNoRefusalBelow * offered) return;
    if (!findings_.count_violation("needless refusal")) return;
    findings_.add_example(
        "needless refusal", at,
        fmt::format("request {} on {} was refused {}, while demand was at most {} a second against live caps "
                    "of {}. {}",
                    attempt.request, run_.describe(story), how, caps_.demand.peak(from, at), offered,
                    caps_.describe(from - kCapWindow, at)),
        run_.evidence(story));
  }

  void check_time_to_refusal(const ConnectionStory& story, const Attempt& attempt, Instant turn) {
    const std::optional<Delivery> delivery = delivery_of(run_, story, attempt, attempt.at);
    if (!delivery || !mesh_was_in_reach(story, attempt.sent, attempt.at)) return;
    findings_.add_cases("refusals timed");
    const Duration wait = attempt.at - delivery->way_back - std::max(delivery->at, turn);
    check_wait("late refusal", story, attempt, wait - run_.setup.backhaul_round_trip, "was refused");
  }

  /// Serving an excess request in the end does not make up for its wait. On its way it crosses the backhaul
  /// to its gateway, to the ledger and back, and perhaps to another origin.
  void check_time_to_receipt(const ConnectionStory& story, const Attempt& attempt, Instant turn) {
    const history::Receipt* receipt = run_.story_of(attempt).receipt_of(attempt);
    if (receipt == nullptr || receipt->at - std::max(attempt.sent, turn) <= kRefusalDeadline) return;
    const std::optional<Delivery> delivery = delivery_of(run_, story, attempt, receipt->at);
    if (!delivery || !mesh_was_in_reach(story, attempt.sent, receipt->at) ||
        caps_.of(receipt->origin, attempt.sent, receipt->at) == 0 ||
        !caps_.were_tight(delivery->at, receipt->at))
      return;
    const Duration wait = receipt->at - std::max(delivery->at, turn) - 2 * run_.setup.backhaul_round_trip;
    check_wait("excess kept waiting", story, attempt, wait, "was passed on");
  }

  void check_wait(std::string_view kind, const ConnectionStory& story, const Attempt& attempt, Duration wait,
                  std::string_view outcome) {
    if (wait - run_.history.clock_error <= kRefusalDeadline || !findings_.count_violation(kind)) return;
    findings_.add_example(kind, attempt.at,
                          fmt::format("request {} on {} {} after at least {:.2f} s in the mesh",
                                      attempt.request, run_.describe(story), outcome, to_seconds(wait)),
                          run_.story_of(attempt).evidence() + run_.evidence(story));
  }

  /// The lab cannot see which of a connection's packets the backhaul lost, or when its gateway got them.
  [[nodiscard]] bool mesh_was_in_reach(const ConnectionStory& story, Instant from, Instant until) const {
    return !run_.health.backhaul_impaired.touches(from, until) &&
           std::ranges::none_of(run_.possible_gateways(story), [&](const GatewayHealth& gateway) {
             return gateway.out.touches(from, until);
           });
  }

  void check_refused_request(const RequestStory& story) {
    if (!story.is_clean()) return;
    bool never_passed_on = true;       // or only to be declined
    const Attempt* refusal = nullptr;  // if that is what the last try to be sent got
    for (const Attempt* attempt : story.attempts) {
      const auto report = [&](std::string_view kind, std::string_view what) {
        findings_.add_violation(kind, attempt->at, fmt::format("request {} {}", attempt->request, what),
                                story.evidence());
      };
      if (is_refusal(*attempt) && !attempt->retry_after)
        report("no Retry-After", "got 503 without Retry-After");
      if (is_refusal(*attempt) && story.receipt_of(*attempt) != nullptr)
        report("refused but received", "got 503, yet it reached the application");
      if (is_refused_stream(*attempt) && story.receipt_of(*attempt) != nullptr)
        report("refused but received", "was refused as a stream, yet it reached the application");
      // A gateway that is cut off in mid-claim cannot free the key, and may say so. It has not refused.
      const bool conflict = attempt->status == 409 || attempt->status == 422;
      const bool held =
          attempt->status == 409 && attempt->reason == "key_held" && ledger_was_disturbed(*attempt);
      if (never_passed_on && conflict && !held) {
        report(refusal != nullptr ? "refusal used up the key" : "conflict on an unused key",
               fmt::format("had never run, yet try {} got {}", attempt->number, attempt->status));
      }
      if (attempt->position >= 0) refusal = is_refusal(*attempt) ? attempt : nullptr;
      never_passed_on &= is_refusal(*attempt) || is_refused_stream(*attempt) ||
                         story.declining_receipt(*attempt) != nullptr || attempt->position < 0 ||
                         (held && story.receipts.empty());
    }
  }

  [[nodiscard]] bool ledger_was_disturbed(const Attempt& attempt) const {
    return std::ranges::any_of(run_.health.gateway_troubled, [&](const Spans& troubled) {
      return troubled.touches(attempt.sent, attempt.at);
    });
  }

  const Run& run_;
  const LiveCaps& caps_;
  Findings& findings_;
  report::Refusals figures_;
};

}  // namespace

report::Refusals check_refusals(const Run& run, const LiveCaps& caps, Findings& findings) {
  return RefusalCheck(run, caps, findings).judge();
}

}  // namespace seawall::lab::checks
