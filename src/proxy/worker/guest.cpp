#include "proxy/worker/guest.hpp"

#include "proxy/h1/reply.hpp"
#include "proxy/request/exchange.hpp"

namespace seawall::proxy {
namespace {

/// Tells the home that the request is confirmed, so that it can send its client's next one.
class TurnAtHome final : public Turn {
 public:
  TurnAtHome(Stream& home, const Reply& reply) : home_(home), reply_(reply) {}

  Task<> await(History&, std::string_view, std::function<void()>) override { co_return; }
  void pass(Placed placed) override {
    if (placed == Placed::more) return;
    if (placed == Placed::all) home_.pipe()->say_confirmed(true);
    std::string_view proof = "HTTP/1.1 100 Continue\r\n\r\n";
    // An empty pipe takes all of it.
    if (!std::exchange(has_passed_, true) && reply_.sent_bytes() == 0 && reply_.status() == 0)
      home_.try_send(proof);
  }
  void on_shortage() override { home_.pipe()->say_shortage(); }
  void on_refused(Refusal, bool) override {}

 private:
  Stream& home_;
  const Reply& reply_;
  bool has_passed_ = false;
};

}  // namespace

Guest::Guest(Context& context, std::shared_ptr<Service> service, std::unique_ptr<detour::Pipe> pipe,
             const detour::wire::Opening& opening, std::vector<const Guest*>& ended)
    : home_(context.poller, std::move(pipe)),
      predates_drain_(!context.conditions.draining()),
      task_(run(context, std::move(service), opening, ended)) {
  home_.attach(&fiber_);
  task_.start();
}

void Guest::evict(bool /*must_hurry*/) {
  home_.abort();
  fiber_.wake();
}

Work Guest::work(Instant begun_before) {
  return exchange_ != nullptr ? exchange_->work(begun_before) : Work{Work::Kind::transfer};
}

Task<> Guest::run(Context& context, std::shared_ptr<Service> service, detour::wire::Opening opening,
                  std::vector<const Guest*>& ended) {
  ++context.counters.guests();
  const IpAddress client = IpAddress::from_bytes(as_bytes(opening.client_address()));
  Sender sender{client, service->endpoint_for(client), opening.uses_tls()};
  if (opening.has_certificate_subject()) {
    sender.certificate = {.subject = opening.certificate_subject(),
                          .names = opening.certificate_names(),
                          .der = first_in_der(opening.certificate_chain())};
  }
  for (const std::string& bytes : opening.hidden_addresses()) {
    const IpAddress address = IpAddress::from_bytes(as_bytes(bytes));
    if (!service->hider.hides(address)) sender.hidden_at_home.push_back(address);
  }
  std::unique_ptr<Lookahead> no_lookahead;
  H1Request request(context, fiber_, home_, sender.address, no_lookahead);
  H1Reply reply(context, request, home_);
  TurnAtHome turn(home_, reply);
  if (service->offers_http2) home_.pipe()->say_confirmed(false);
  Exchange exchange(context, service, fiber_, request, reply, std::move(sender),
                    {.passage = &opening.passage(), .turn = service->offers_http2 ? &turn : nullptr});
  exchange_ = &exchange;
  const Next next = co_await exchange.run();
  exchange_ = nullptr;
  if (!next || is_orderly(*next)) home_.finish_sending();
  home_.pipe()->close();
  ended.push_back(this);
}

}  // namespace seawall::proxy
