// A WebSocket that another process has handed over. It takes up again what its request held there.
#include <absl/cleanup/cleanup.h>

#include "proxy/h1/connection.hpp"
#include "proxy/h1/reply.hpp"
#include "proxy/http/route.hpp"
#include "proxy/parked.pb.h"
#include "proxy/request/websocket.hpp"

namespace seawall::proxy {

Task<> Connection::run_inherited_websocket(const parked::Connection& state, UniqueFd socket,
                                           std::vector<Seat*>& ended) {
  used_ = true;
  const Ending ending = co_await resume_websocket(state, std::move(socket));
  cut_for_ = cut_for_.value_or(ending);
  co_await run(ended);
}

Task<Ending> Connection::resume_websocket(const parked::Connection& state, UniqueFd socket) {
  const parked::Connection::WebSocket& saved = state.http().websocket();
  const std::shared_ptr<Service> service = service_;  // its pool must outlive a reload
  Parser handshake = Parser::for_request(Parser::From::gateway);
  handshake.feed(saved.request());
  const Endpoint address = Endpoint::parse(saved.application_address()).value();
  auto stream = std::make_unique<Stream>(context_.poller, std::move(socket), nullptr);
  stream->resume(saved.application());
  stream->attach(&fiber_);
  // An application that left long ago is no longer hidden, and frames that were not being searched may have
  // stopped anywhere.
  const bool is_known =
      service->hider.hides(address.address) || std::ranges::count(service->pool.applications(), address) > 0;
  if (!handshake.done() || (service->hider.is_on() && !(is_known && saved.is_searched())))
    co_return Ending::broken;
  std::optional<Pool::Lease> lease = service->pool.adopt(address, std::move(stream));
  Stream& application = lease->stream();
  service->hider.add_source(application.own_end().address);

  const IpAddress source = source_of(client_address_);
  const std::uint64_t route = route_of(handshake.head());
  const std::unique_ptr<Ticket> ticket = context_.admitter.new_ticket();
  ticket->ask({.service = service->name,
               .client = client_address_,
               .route = route,
               .may_last = true,
               .is_inherited = true},
              fiber_);
  H1Request request(context_, fiber_, client_, client_address_, lookahead_);
  H1Reply reply(context_, request, client_);
  reply.seat = &seat_;
  reply.resume_tunnel();
  reply_ = &reply;
  ++context_.websockets[source];
  if (!is_exempt_) context_.sockets.watch(client_, SocketMemory::Peer::client, source);
  context_.sockets.watch(application, SocketMemory::Peer::application, source, route);
  const absl::Cleanup at_end = [&] {
    context_.sockets.forget(application);
    if (--context_.websockets[source] == 0) context_.websockets.erase(source);
    reply_ = nullptr;
  };
  const Viewer viewer{client_.uses_tls(), handshake.head(), {}, {}};
  DecoderMemory window(context_, client_address_);
  WebSocket websocket(context_, fiber_, client_, reply, application, address, service->hider, viewer, window,
                      request.pace());
  co_return co_await websocket.carry();
}

}  // namespace seawall::proxy
