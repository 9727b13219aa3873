#include "proxy/worker/guest.hpp"

#include "proxy/worker/exchange.hpp"

namespace seawall::proxy {

Guest::Guest(Context& context, std::shared_ptr<Service> service, std::unique_ptr<detour::Pipe> pipe,
             const detour::wire::Opening& opening, std::vector<const Guest*>& ended)
    : home_(context.poller, std::move(pipe)), task_(run(context, std::move(service), opening, ended)) {
  home_.attach(&fiber_);
  task_.start();
}

Task<> Guest::run(Context& context, std::shared_ptr<Service> service, detour::wire::Opening opening,
                  std::vector<const Guest*>& ended) {
  ++context.counters.guests();
  Sender sender{IpAddress::from_bytes(as_bytes(opening.client_address())), service->endpoint,
                opening.uses_tls()};
  if (opening.has_certificate_subject()) sender.certificate = {.subject = opening.certificate_subject()};
  for (const std::string& bytes : opening.hidden_addresses()) {
    const IpAddress address = IpAddress::from_bytes(as_bytes(bytes));
    if (!service->hider.hides(address)) sender.hidden_at_home.push_back(address);
  }
  std::unique_ptr<Lookahead> no_lookahead;
  Exchange exchange(context, service, fiber_, home_, std::move(sender), {.passage = &opening.passage()},
                    no_lookahead);
  const Next next = co_await exchange.run();
  if (!next || is_orderly(*next)) home_.finish_sending();
  home_.pipe()->close();
  ended.push_back(this);
}

}  // namespace seawall::proxy
