#include "rollout/editor.hpp"

#include "base/error.hpp"
#include "rules/text.hpp"

namespace seawall::rollout {
namespace {

constexpr size_t kMaxWaiting = 4096;
constexpr size_t kMaxWaitingBytes = size_t{128} << 20;

}  // namespace

/// What passes between the loop and the book's thread.
struct Editor::Job {
  std::function<rules::Edit()> make_edit;
  std::optional<std::string> bad_input;
  bool dry_run = false;

  rules::Edited edited;
  size_t rule_count = 0;
  size_t detailed_count = 0;
  rules::LogTime next_expiry = 0;
  std::optional<Partners> partners;  ///< If they may have changed.
};

Editor::Editor(std::shared_ptr<rules::Book> book, History history, Version last, Background background,
               Hooks hooks)
    : book_(std::move(book)),
      history_(std::move(history)),
      last_(last),
      background_(std::move(background)),
      hooks_(std::move(hooks)),
      rule_count_(book_->table().size()),
      detailed_count_(book_->table().detailed_size()),
      next_expiry_(book_->table().next_expiry()),
      partners_(book_->partners(), last) {}

void Editor::submit(Submission submission, Done done) {
  const bool is_full = queue_.size() >= kMaxWaiting || queued_bytes_ + submission.bytes > kMaxWaitingBytes;
  if (is_full && !submission.is_urgent) {
    if (auto verdict = recognise_retry(submission.receipt)) return done(std::move(*verdict));
    return done({Verdict::Kind::busy, "too many writes are waiting for the sites; try again shortly"});
  }
  queued_bytes_ += submission.bytes;
  const auto place = submission.is_urgent ? queue_.begin() : queue_.end();
  queue_.emplace(place, std::move(submission), std::move(done));
  resume();
}

void Editor::resume() {
  while (!working_) {
    if ((looks_.empty() || writes_before_look_ > 0) && start_write()) continue;
    if (looks_.empty()) return;
    start_look();
  }
}

/// False if none waits, or none may run.
bool Editor::start_write() {
  auto circumstances = queue_.empty() ? std::nullopt : hooks_.circumstances(queue_.front().first.is_urgent);
  if (!circumstances) return false;
  auto [submission, done] = std::move(queue_.front());
  queue_.pop_front();
  queued_bytes_ -= submission.bytes;
  if (writes_before_look_ > 0) --writes_before_look_;
  if (auto verdict = recognise_retry(submission.receipt)) {
    done(std::move(*verdict));
    return true;
  }
  working_ = true;
  circumstances->version = last_.next();
  auto job = std::make_shared<Job>(std::exchange(submission.make_edit, nullptr));
  background_([job, book = book_, circumstances = *circumstances] { run(*job, *book, circumstances); },
              lifetime_.guard([this, job, submission = std::move(submission), done = std::move(done)] {
                finish(*job, submission, done);
                working_ = false;
                resume();
              }));
  return true;
}

void Editor::start_look() {
  Look look = looks_.pop();
  working_ = true;
  background_([book = book_, run = std::move(look.run)] { run(*book); },
              lifetime_.guard([this, done = std::move(look.done)] {
                done(last_);
                writes_before_look_ = queue_.size();
                working_ = false;
                resume();
              }));
}

std::optional<Verdict> Editor::recognise_retry(const stored::Receipt& receipt) const {
  const stored::Receipt* first = history_.find(receipt.user(), receipt.id());
  if (first == nullptr) return std::nullopt;
  if (first->digest() == receipt.digest()) return Verdict{.receipt = *first};
  return Verdict{Verdict::Kind::refused, fmt::format("the id {} was used for a different write, version {}",
                                                     rules::quote(receipt.id()), first->version())};
}

void Editor::run(Job& job, rules::Book& book, const rules::Circumstances& circumstances) {
  try {
    rules::Edit edit = std::exchange(job.make_edit, nullptr)();
    job.dry_run = edit.dry_run;

    job.edited = book.edit(std::move(edit), circumstances);
  } catch (const Error& error) {
    job.bad_input = error.what();
  }
  job.rule_count = book.table().size();
  job.detailed_count = book.table().detailed_size();
  job.next_expiry = book.table().next_expiry();
  if (job.edited.touches_protection && !job.edited.refusal && !job.dry_run)
    job.partners.emplace(book.partners(), circumstances.version);
}

void Editor::finish(Job& job, Submission submission, const Done& done) {
  rule_count_ = job.rule_count;
  detailed_count_ = job.detailed_count;
  next_expiry_ = job.next_expiry;
  if (job.partners) partners_ = std::move(*job.partners);
  if (job.bad_input) return done({Verdict::Kind::bad_input, *job.bad_input});
  rules::Edited& edited = job.edited;
  if (edited.refusal && !job.dry_run)
    return done({edited.is_early ? Verdict::Kind::early : Verdict::Kind::refused, *edited.refusal});

  stored::Receipt& receipt = submission.receipt;
  const rules::Tally& tally = edited.applied.tally;

  receipt.set_added(tally.added);
  receipt.set_replaced(tally.replaced);
  receipt.set_removed(tally.removed);
  receipt.set_unchanged(tally.unchanged);
  receipt.set_left_out(edited.left_out);
  receipt.set_kept(edited.kept);
  if (job.dry_run ||
      (submission.skip_if_idle && edited.applied.stored.records == 0 && edited.new_lists.empty())) {
    receipt.set_version(last_.value);
    return done({Verdict::Kind::tried, edited.refusal.value_or(""), receipt, std::move(edited.applied.stored),
                 edited.cut_off_share});
  }
  last_ = last_.next();
  receipt.set_version(last_.value);
  receipt.set_undo_bytes(edited.applied.undo.bytes());
  const double cut_off_share = edited.cut_off_share;
  hooks_.on_version(receipt, std::move(edited), history_.add(receipt), std::move(submission.roster));
  done({.receipt = receipt, .cut_off_share = cut_off_share});
}

bool Editor::inspect(Look look) {
  if (!looks_.push(std::move(look))) return false;
  resume();
  return true;
}

}  // namespace seawall::rollout
