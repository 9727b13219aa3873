#include "proxy/worker/lookahead.hpp"

#include "proxy/http/parser.hpp"
#include "proxy/keys/digests.hpp"

namespace seawall::proxy {

constexpr size_t kMostAhead = 7;

Lookahead::~Lookahead() {
  for (const Seen& seen : seen_) context_.uplink.report(seen.ticket, wire::Report::UNSENT);
}

void Lookahead::scan(std::string_view input, std::string_view key, const Service& service,
                     const Sender& sender) {
  for (const Seen& seen : seen_) input.remove_prefix(std::min(seen.bytes, input.size()));
  while (!input.empty() && seen_.size() < kMostAhead) {
    Parser parser = Parser::for_request();
    const size_t bytes = parser.feed(input);
    Head& head = parser.head();
    if (!parser.done() || !parser.trailers().empty() || service.keys.has_bad_key(head) ||
        prepare_request(head, sender) || !service.keys.has_key(head))
      return;
    wire::Question forecast;
    *forecast.mutable_keyed() = service.keys.describe(head, sender, digest_of(parser.body()));
    // A repeat must not take the key from the request before it.
    const std::string& next_key = forecast.keyed().key();
    if (next_key == key || std::ranges::count(seen_, next_key, &Seen::key) > 0) return;
    forecast.set_ticket(context_.uplink.new_ticket());
    forecast.set_service(service.name);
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
