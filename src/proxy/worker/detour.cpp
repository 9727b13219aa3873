#include "proxy/worker/detour.hpp"

#include "proxy/request/websocket.hpp"

namespace seawall::proxy {
namespace {

detour::wire::Opening opening_for(const Service& service, const Verdict::Detour& route,
                                  const Sender& sender) {
  detour::wire::Opening opening;
  opening.set_service(service.name);
  if (!service.former_names.empty()) opening.set_former_service(service.former_names.back());
  opening.set_endpoint(sender.service.to_string());
  opening.set_client_address(sender.address.bytes().data(), sender.address.bytes().size());
  opening.set_uses_tls(sender.uses_tls);
  if (sender.certificate) {
    opening.set_certificate_subject(sender.certificate->subject);
    opening.set_certificate_names(sender.certificate->names);
    opening.set_certificate_chain(sender.certificate->chain);
  }
  for (const IpAddress& address : service.hider.hidden()) {
    if (!is_loopback(address)) opening.add_hidden_addresses(std::string(as_text(address.bytes())));
  }
  *opening.mutable_passage() = route.passage;
  return opening;
}

}  // namespace

Detour::Detour(Context& context, const Service& service, Fiber& fiber, const Verdict::Detour& route,
               const Sender& sender, IncomingRequest& request, Reply& reply)
    : context_(context),
      fiber_(fiber),
      request_(request),
      reply_(reply),
      host_(context.poller, context.pipes.open(route.host, opening_for(service, route, sender))),
      call_(context, service, fiber, host_, request) {
  host_.attach(&fiber);
  reply_.while_blocked = [this] { return call_.upload(); };
}

Task<std::optional<Trouble>> Detour::await_host(Instant deadline) {
  const detour::Pipe& pipe = *host_.pipe();
  bool has_time = true;
  while (has_time && !pipe.was_heard() && !pipe.is_closed()) has_time = co_await fiber_.wait(deadline);
  if (request_.is_abandoned()) co_return Trouble{std::nullopt, Ending::broken};
  if (pipe.was_heard() && !pipe.is_closed()) co_return std::nullopt;
  co_return Trouble{hosts_refusal().value_or(Refusal::gateway_busy)};
}

std::optional<Refusal> Detour::hosts_refusal() {
  const auto refusal = refusal_named(host_.pipe()->refusal());
  context_.counters.lost_detours() += !refusal;
  return refusal;
}

Task<std::optional<Trouble>> Detour::run(std::function<bool(const Head&)> withholds,
                                         std::function<void(Placed)> on_placed) {
  call_.on_placed = std::move(on_placed);
  if (const auto trouble = co_await read_final_head()) co_return trouble;
  Parser& parser = call_.answer();
  withholds_ = std::move(withholds);
  if (withholds_(parser.head()) || withholds_end()) co_return Trouble{Refusal::outcome_unknown};
  if (parser.head().status == 101) {
    const Hider done_by_host;
    const Viewer viewer{.request = request_.head()};
    DecoderMemory unused(context_, request_.address());
    Stream& client = reply_.begin_tunnel(parser.head());
    WebSocket websocket(context_, fiber_, client, reply_, host_, {}, done_by_host, viewer, unused,
                        request_.pace());
    reply_.end_with(co_await websocket.carry());
    co_return std::nullopt;
  }
  parser.head().remove_hop_by_hop();
  if (!parser.done()) co_return co_await pass_in_parts();
  if (call_.owes_body() && !co_await call_.finish_upload()) {
    ++context_.counters.lost_detours();
    co_return Trouble{Refusal::outcome_unknown};
  }
  co_await reply_.send_whole(parser.take_message());
  co_return std::nullopt;
}

Task<std::optional<Trouble>> Detour::read_final_head() {
  while (true) {
    std::optional<Trouble> trouble = co_await call_.read_head();
    if (trouble && trouble->refusal == Refusal::outcome_unknown)
      trouble->refusal = hosts_refusal().value_or(Refusal::outcome_unknown);
    if (trouble) co_return trouble;
    const Head& head = call_.answer().head();
    if (head.status >= 200 || head.status == 101) co_return std::nullopt;
    if (head.status != 100) co_await reply_.send_interim(head);
  }
}

bool Detour::withholds_end() {
  const std::optional<Head> late = call_.take_late_head();
  return late && withholds_(*late);
}

Task<std::optional<Trouble>> Detour::pass_in_parts() {
  Parser& parser = call_.answer();
  const Framing framing = parser.framing();
  reply_.begin(parser.head(),
               framing.kind == Framing::Kind::length ? std::optional(framing.length) : std::nullopt);
  const Duration patience = std::max(context_.application_timeout, context_.idle_timeout);  // the host's most
  while (true) {
    const std::string part = std::exchange(parser.body(), {});
    if (const Next broken =
            co_await reply_.send_part(part, parser.done(), kClientPatience, parser.trailers()))
      co_return Trouble{std::nullopt, *broken};
    if (parser.done()) co_return std::nullopt;
    if (co_await call_.read_more(Fiber::kNever, patience, true) != Io::done || withholds_end() ||
        (parser.done() && !co_await call_.finish_upload()))
      co_return Trouble{std::nullopt, request_.is_abandoned() ? Ending::broken : Ending::answer_cut};
  }
}

}  // namespace seawall::proxy
