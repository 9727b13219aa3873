#include "proxy/worker/uplink.hpp"

namespace seawall::proxy {

std::optional<std::string> Uplink::take_message() {
  if (!std::exchange(has_news_, false)) return std::nullopt;
  std::string message = outbox_.SerializeAsString();
  outbox_.Clear();
  if (message.size() > (size_t{1} << 20)) outbox_ = {};  // Clear() keeps the memory for next time
  return message;
}

void Uplink::on_ruling(wire::Ruling& ruling) {
  const auto waiting = waiting_.extract(ruling.ticket());
  if (!waiting) {
    if (ruling.proceed()) report(ruling.ticket(), wire::Report::UNSENT);
    return;
  }
  Ticket& ticket = *waiting.mapped();
  ticket.owes_report_ = ticket.in_flight_ = ruling.proceed();
  ticket.ruling_.Swap(&ruling);
  ticket.fiber_.wake();
}

wire::Report& Uplink::report(std::uint64_t ticket, wire::Report::Outcome outcome) {
  wire::Report& report = *outbox().add_reports();
  report.set_ticket(ticket);
  report.set_outcome(outcome);
  return report;
}

wire::Question& Ticket::ask() {
  if (!std::exchange(owes_report_, false)) number_ = uplink_.new_ticket();
  ruling_.Clear();
  key_unused_by_.reset();
  is_known_read_ = false;
  sent_to_.clear();
  uplink_.waiting_[number_] = this;
  wire::Question& question = *uplink_.outbox().add_questions();
  question.set_ticket(number_);
  return question;
}

Task<const wire::Ruling*> Ticket::ruling() {
  // No deadline: the main process rules on everything, and a worker does not outlive it.
  while (ruling_.ticket() == 0) co_await fiber_.wait(Fiber::kNever);
  co_return &ruling_;
}

wire::Report& Ticket::report(wire::Report::Outcome outcome) {
  wire::Report& report = uplink_.report(number_, outcome);
  report.set_key_unused(key_unused_by_.has_value());
  report.set_status(key_unused_by_.value_or(0));
  report.set_application(sent_to_);
  return report;
}

void Ticket::report_uploaded() {
  uplink_.outbox().add_uploaded(number_);
}

void Ticket::report_silence(const std::optional<Endpoint>& own_end) {
  wire::Silence& silence = *uplink_.outbox().add_silences();
  silence.set_ticket(number_);
  silence.set_application(sent_to_);
  if (own_end) silence.set_own_end(own_end->to_string());
}

void Ticket::report_continued() {
  if (!std::exchange(is_known_read_, true)) report(wire::Report::CONTINUED);
}

void Ticket::report_received() {
  is_known_read_ = true;
  report(wire::Report::RECEIVED);
}

std::function<void(bool)> Ticket::report_watched() {
  owes_report_ = false;
  report(wire::Report::WATCHED);
  return [&uplink = uplink_, number = number_, application = sent_to_](bool is_settled) {
    uplink.report(number, is_settled ? wire::Report::RECEIVED : wire::Report::LOST)
        .set_application(application);
  };
}

void Ticket::report_answered(int status, std::optional<std::string> stored) {
  owes_report_ = false;
  is_known_read_ = true;
  wire::Report& answered = report(wire::Report::ANSWERED);
  answered.set_status(status);
  if (stored) answered.set_answer(std::move(*stored));
}

void Ticket::close() {
  if (ruling_.ticket() == 0) uplink_.waiting_.erase(number_);
  if (std::exchange(in_flight_, false)) uplink_.outbox().add_ended(number_);
  if (std::exchange(owes_report_, false))
    report(sent_to_.empty() ? wire::Report::UNSENT : wire::Report::LOST);
}

}  // namespace seawall::proxy
