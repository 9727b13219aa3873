#include "site/forwarding_thread.hpp"

#include <boost/asio/io_context.hpp>

namespace seawall::site {
namespace {

/// A packet of the mesh can hold twenty frames. While a slow thread sent a whole turn of such packets,
/// clients' acknowledgements would grow stale, and the gateways would send everything again.
constexpr std::uint64_t kFramesPerTurn = 1024;
/// Waking costs more than a packet does, so far from the gateways a turn comes every 6 ms.
constexpr int kStretch = 12;

}  // namespace

ForwardingThread::ForwardingThread(node::Node& node, size_t index, filter::Dataplane& dataplane,
                                   flows::SiteEnd& tunnels, SharedRouters& routers,
                                   std::vector<ReplySender::Neighbour> neighbours)
    : loop_(std::make_unique<Loop>(1)),
      lane_(*loop_, node.lanes().open_lane(mesh::packet_lane(index))),
      replies_(*loop_, dataplane, routers, std::move(neighbours)),
      forwarder_(tunnels.add_forwarder(lane_.mesh(), std::bind_front(&ReplySender::send, &replies_))),
      syn_ack_timer_(*loop_,
                     [this](Instant now) {
                       if (const auto next = forwarder_.repeat_syn_acks(now)) syn_ack_timer_.set(*next);
                     }),
      queue_(dataplane.on_packet(index, *loop_, [this](const filter::CleanPacket& packet, Instant now) {
        lane_.mesh().refresh();
        replies_.note(packet, now);
        forwarder_.handle_packet(packet, now);
        if (packet.verdict == filter::Verdict::syn_answered)
          syn_ack_timer_.set_no_later_than(now + flows::SynAckRepeater::kFirstWait);
      })) {
  lane_.mesh().on_receive(mesh::Topic::tunnel, [this](const mesh::Peer& from, ByteView payload) {
    forwarder_.handle_frame(from, payload, Clock::now());
    if (++frames_ % kFramesPerTurn == 0) lane_.end_turn();
  });
  thread_ = std::jthread([this, &main = node.loop()] {
    ::pthread_setname_np(::pthread_self(), "seawall-forward");
    try {
      run_in_turns(*loop_, kShortTurn, kShortTurn, kStretch);
    } catch (...) {
      post(main, [failure = std::current_exception()] { std::rethrow_exception(failure); });
    }
  });
}

ForwardingThread::~ForwardingThread() {
  loop_->stop();
}

void ForwardingThread::update(std::vector<ReplySender::Neighbour> neighbours) {
  post(*loop_, [this, neighbours = std::move(neighbours)] { replies_.update(neighbours); });
}

void ForwardingThread::send(ByteView ip, flows::Link link) {
  post(*loop_, [this, copy = Bytes(ip.begin(), ip.end()), link] { replies_.send(copy, link); });
}

void ForwardingThread::reset_recent(mesh::RunId run) {
  post(*loop_, [this, run] { forwarder_.reset_recent(run, Clock::now()); });
}

}  // namespace seawall::site
