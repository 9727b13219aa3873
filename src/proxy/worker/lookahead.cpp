#include "proxy/worker/lookahead.hpp"

#include "proxy/worker/incoming_request.hpp"

namespace seawall::proxy {

constexpr size_t kMostAhead = 7;

bool describe_key(wire::Question& question, const Head& head, const Sender& sender,
                  std::string_view account_header, const std::function<std::string()>& body_digest) {
  const auto key = retry_key(head, sender, account_header);
  if (!key) return false;
  wire::Question::Keyed& keyed = *question.mutable_keyed();
  keyed.set_key(key->key);
  keyed.set_account(key->account);
  keyed.set_credential(key->credential);
  keyed.set_method(head.method);
  keyed.set_target(head.target);
  keyed.set_body_digest(body_digest());
  return true;
}

Lookahead::~Lookahead() {
  for (const Seen& seen : seen_) context_.uplink.report(seen.ticket, wire::Report::UNSENT);
}

void Lookahead::scan(std::string_view input, std::string_view key, const std::string& service,
                     const Sender& sender) {
  for (const Seen& seen : seen_) input.remove_prefix(std::min(seen.bytes, input.size()));
  while (!input.empty() && seen_.size() < kMostAhead) {
    Parser parser = Parser::for_request();
    const size_t bytes = parser.feed(input);
    if (!parser.done() || prepare_request(parser.head(), sender) || !has_valid_key_or_none(parser.head()))
      return;
    wire::Question forecast;
    if (!describe_key(forecast, parser.head(), sender, context_.account_header,
                      [&] { return digest_of(parser.body()); }))
      return;
    // A repeat must not take the key from the request before it.
    const std::string& next_key = forecast.keyed().key();
    if (next_key == key || std::ranges::count(seen_, next_key, &Seen::key) > 0) return;
    forecast.set_ticket(context_.uplink.new_ticket());
    forecast.set_service(service);
    seen_.push_back({bytes, next_key, forecast.ticket()});
    *context_.uplink.outbox().add_forecasts() = std::move(forecast);
    input.remove_prefix(bytes);
  }
}

std::uint64_t Lookahead::pop() {
  if (seen_.empty()) return 0;
  const std::uint64_t ticket = seen_.front().ticket;
  seen_.pop_front();
  return ticket;
}

}  // namespace seawall::proxy
