// Promise 1: every acknowledged request reached an application exactly once, and in order on its connection.
#include <algorithm>

#include "lab/checks/checks.hpp"
#include "lab/checks/findings.hpp"
#include "lab/history/described.hpp"

namespace seawall::lab::checks {
namespace {

using history::Attempt;
using history::Ending;
using history::Receipt;

/// A success that names no receipt is an acknowledgement too: the client would take it for one.
bool is_acknowledgement(const Attempt& attempt) {
  return attempt.ending == Ending::answered && (attempt.nonce != 0 || attempt.status < 400);
}

void check_receipts(const RequestStory& story, Findings& findings) {
  const std::uint64_t id = story.request->id;
  if (story.receipts.size() > 1) {
    findings.add_violation(
        "duplicate", story.receipts[1]->at,
        fmt::format("request {} was received {} times, by attempts {} and {}", id, story.receipts.size(),
                    story.receipts[0]->attempt, story.receipts[1]->attempt),
        story.evidence());
  }
  for (const auto* receipts : {&story.receipts, &story.declined}) {
    for (const Receipt* receipt : *receipts) {
      if (receipt->hash == story.request->hash) continue;
      findings.add_violation("changed request", receipt->at,
                             fmt::format("request {} arrived with other bytes than were sent", id),
                             story.evidence());
    }
  }
}

/// The application did not run it, so a retry must reach it again.
void check_declined(const RequestStory& story, const Attempt& attempt, const Receipt& receipt,
                    Findings& findings) {
  findings.add_cases("declined");
  if (receipt.attempt == attempt.number) return;
  findings.add_violation(
      "declined answer stored", attempt.at,
      fmt::format("request {} never ran, yet try {} got a copy of the answer that declined try {}",
                  attempt.request, attempt.number, receipt.attempt),
      story.evidence());
}

/// Returns whether the stranger read the lender's answer, or any part of it.
bool check_borrowed(const Run& run, const RequestStory& story, const Attempt& attempt, Findings& findings) {
  const auto found = run.request_index.find(story.request->lender);
  if (found == run.request_index.end() || attempt.status == 0) return false;
  findings.add_cases("keys borrowed by a stranger");
  const RequestStory& lender = run.requests[found->second];
  if (attempt.nonce == 0 || lender.answer_read_by(attempt) == nullptr) return false;
  findings.add_violation(
      "answer to a stranger", attempt.at,
      fmt::format("request {} bore another client's credentials, yet got the answer stored for request {}",
                  attempt.request, lender.request->id),
      lender.evidence() + story.evidence());
  return true;
}

void check_answer(const RequestStory& story, const Attempt& attempt, Findings& findings) {
  if (const Receipt* declined = story.declining_receipt(attempt);
      declined != nullptr && declined->status == attempt.status)
    return check_declined(story, attempt, *declined, findings);
  findings.add_cases(attempt.number == 0 ? "acknowledged" : "acknowledged on a retry");
  const bool made_for_it = std::ranges::any_of(story.receipts, [&](const Receipt* receipt) {
    return receipt->nonce == attempt.nonce && receipt->hash == attempt.answer_for &&
           receipt->status == attempt.status;
  });
  if (story.receipts.empty()) {
    findings.add_violation("lost request", attempt.at,
                           fmt::format("request {} was answered with {}, but no application received it",
                                       attempt.request, attempt.status),
                           story.evidence());
  } else if (!made_for_it) {
    findings.add_violation("wrong answer", attempt.at,
                           fmt::format("request {} got an answer that was not made for it", attempt.request),
                           story.evidence());
  }
}

/// An answer that the client never read may have been a replay, if another attempt had arrived by then: a
/// closed socket goes on delivering, and its retry can get there first.
bool may_leave_hole(const RequestStory& story, const Attempt& attempt, Instant overtaken) {
  if (story.receipt_of(attempt) != nullptr) return true;  // it was declined
  if (is_refused_stream(attempt)) return true;
  const bool is_refusal = !attempt.reason.empty() && (attempt.status == 503 || attempt.status / 100 == 4);
  if (attempt.ending == Ending::answered) return attempt.nonce != 0 || is_refusal;
  return std::ranges::any_of(story.receipts, [&](const Receipt* receipt) { return receipt->at < overtaken; });
}

void check_order(const Run& run, const ConnectionStory& story, Findings& findings) {
  const Attempt* last_received = nullptr;
  std::vector<const Attempt*> skipped;
  for (const Attempt* attempt : story.attempts) {
    const Receipt* receipt = run.story_of(*attempt).ran_by(*attempt);
    if (receipt == nullptr) {
      skipped.push_back(attempt);
      continue;
    }
    const auto report = [&](std::string_view kind, const Attempt& earlier, std::string_view what) {
      findings.add_violation(
          kind, receipt->at,
          fmt::format("on {}, request {} arrived {} request {}, which was sent first and ended as {}",
                      run.describe(story), attempt->request, what, earlier.request,
                      history::name_of(earlier.ending)),
          run.story_of(earlier).evidence() + run.story_of(*attempt).evidence() + run.evidence(story));
    };
    for (const Attempt* missing : std::exchange(skipped, {})) {
      if (!may_leave_hole(run.story_of(*missing), *missing, receipt->at)) report("hole", *missing, "without");
    }
    if (last_received != nullptr) {
      if (attempt->sent < last_received->at)
        findings.add_cases(story.connection->http2 ? "streams open beside another"
                                                   : "pipelined behind another");
      if (receipt->at < run.story_of(*last_received).ran_by(*last_received)->at)
        report("reordering", *last_received, "before");
    }
    last_received = attempt;
  }
}

/// A bot's request is nobody's to repeat either, and every other numbered one must have been sent by a
/// client.
void check_strangers(const Run& run, Findings& findings) {
  absl::flat_hash_map<std::uint64_t, const Receipt*> from_bots;
  for (const Receipt& receipt : run.all<Receipt>()) {
    if (receipt.sender == history::Sender::client && !run.request_index.contains(receipt.request) &&
        run.history.is_whole()) {
      findings.add_violation("invented request", receipt.at,
                             fmt::format("no client sent request {}", receipt.request), {receipt});
    }
    if (receipt.sender != history::Sender::bot || receipt.declined) continue;
    if (const auto [first, fresh] = from_bots.emplace(receipt.request, &receipt); !fresh) {
      findings.add_violation("duplicate", receipt.at,
                             fmt::format("a bot's request {} was received twice", receipt.request),
                             {*first->second, receipt});
    }
  }
}

}  // namespace

report::Promise check_exactly_once(const Run& run) {
  Findings findings(run);
  for (const RequestStory& story : run.requests) {
    check_receipts(story, findings);
    for (const Attempt* attempt : story.attempts) {
      if (!story.is_clean() && check_borrowed(run, story, *attempt, findings)) continue;
      if (is_acknowledgement(*attempt)) check_answer(story, *attempt, findings);
    }
  }
  for (const ConnectionStory& story : run.connections) check_order(run, story, findings);
  check_strangers(run, findings);
  return findings.promise();
}

}  // namespace seawall::lab::checks
