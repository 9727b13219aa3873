#include "proxy/h1/lookahead.hpp"

#include "proxy/http/parser.hpp"
#include "proxy/keys/digests.hpp"

namespace seawall::proxy {

constexpr size_t kMostAhead = 7;

void Lookahead::scan(std::string_view input, std::string_view key, const Service& service,
                     const Sender& sender) {
  for (const Seen& seen : seen_) input.remove_prefix(std::min(seen.bytes, input.size()));
  while (!input.empty() && seen_.size() < kMostAhead) {
    Parser parser = Parser::for_request();
    const size_t bytes = parser.feed(input);
    Head& head = parser.head();
    if (!parser.done() || !parser.trailers().empty() || service.keys.has_bad_key(head) ||
        prepare_request(head, sender) || !service.is_named_by(head) || !service.keys.has_key(head))
      return;
    Keyed keyed = service.keys.describe(head, sender, digest_of(parser.body()));
    // A repeat must not take the key from the request before it.
    if (keyed.key == key || std::ranges::count(seen_, keyed.key, &Seen::key) > 0) return;
    Seen& seen = seen_.emplace_back(Seen{bytes, keyed.key});
    seen.ticket = context_.admitter.claim_early(service.name, std::move(keyed));
    input.remove_prefix(bytes);
  }
}

std::unique_ptr<Ticket> Lookahead::pop() {
  if (seen_.empty()) return nullptr;
  std::unique_ptr<Ticket> ticket = std::move(seen_.front().ticket);
  seen_.pop_front();
  return ticket;
}

}  // namespace seawall::proxy
