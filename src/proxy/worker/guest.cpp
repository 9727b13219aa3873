#include "proxy/worker/guest.hpp"

#include "proxy/h1/reply.hpp"
#include "proxy/request/exchange.hpp"

namespace seawall::proxy {

Guest::Guest(Context& context, std::shared_ptr<Service> service, std::unique_ptr<detour::Pipe> pipe,
             const detour::wire::Opening& opening, std::vector<const Guest*>& ended)
    : home_(context.poller, std::move(pipe)),
      predates_drain_(!context.conditions.draining()),
      task_(run(context, std::move(service), opening, ended)) {
  home_.attach(&fiber_);
  task_.start();
}

bool Guest::holds_drain(const wire::Conditions& conditions) {
  return (predates_drain_ || conditions.closing()) && exchange_ != nullptr && exchange_->holds_drain();
}

bool Guest::is_endless() {
  return exchange_ != nullptr && !exchange_->holds_drain();
}

Task<> Guest::run(Context& context, std::shared_ptr<Service> service, detour::wire::Opening opening,
                  std::vector<const Guest*>& ended) {
  ++context.counters.guests();
  const IpAddress client = IpAddress::from_bytes(as_bytes(opening.client_address()));
  Sender sender{client, service->endpoint_for(client), opening.uses_tls()};
  if (opening.has_certificate_subject())
    sender.certificate = {.subject = opening.certificate_subject(), .names = opening.certificate_names()};
  for (const std::string& bytes : opening.hidden_addresses()) {
    const IpAddress address = IpAddress::from_bytes(as_bytes(bytes));
    if (!service->hider.hides(address)) sender.hidden_at_home.push_back(address);
  }
  std::unique_ptr<Lookahead> no_lookahead;
  H1Request request(context, fiber_, home_, sender.address, no_lookahead);
  H1Reply reply(context, request, home_);
  Exchange exchange(context, service, fiber_, request, reply, std::move(sender),
                    {.passage = &opening.passage()});
  exchange_ = &exchange;
  const Next next = co_await exchange.run();
  exchange_ = nullptr;
  if (!next || is_orderly(*next)) home_.finish_sending();
  home_.pipe()->close();
  ended.push_back(this);
}

}  // namespace seawall::proxy
