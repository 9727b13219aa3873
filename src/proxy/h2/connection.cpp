#include "proxy/h2/connection.hpp"

#include <boost/endian/conversion.hpp>

#include "proxy/parked.pb.h"

namespace seawall::proxy {
namespace {

/// Streams that were reset count until their exchanges end. A client cannot know when that is.
constexpr size_t kMostExchanges = kMostStreams + kMostStreams / 4;
constexpr size_t kBytesPerWrite = size_t{64} << 10;
/// Of frames that wait out a hold. The most lets every stream have a whole head and its first window.
constexpr size_t kFreeWaitingBytes = size_t{1} << 20;
constexpr size_t kMostWaitingBytes = kMostStreams * (kMaxHeadBytes + NGHTTP2_INITIAL_WINDOW_SIZE);
constexpr Duration kLongestWaitForLull = 1s;
/// To a PING or to the greeting.
constexpr Duration kLongestWaitForAnswer = 5s;
constexpr std::uint64_t kLeavePing = ~std::uint64_t{0};

// In the budget's frames.
constexpr int kCostOfWastedStream = 4;
/// It is lent when the stream opens, since a batch has many open before any is answered.
constexpr int kWorthOfAnswer = 4;
/// A stream that waits for its client costs one frame in so many sweeps.
constexpr int kSweepsForEachFrame = 4;
constexpr Duration kStall = 500ms;
/// DATA of this size is always free.
constexpr size_t kFullFrameBytes = 1024;
/// More than all streams' windows together.
constexpr std::int32_t kMostLateBytes = 16 << 20;
/// A head costs a frame for each whole table that it refers to.
constexpr std::ptrdiff_t kTableBytes = NGHTTP2_DEFAULT_HEADER_TABLE_SIZE;

}  // namespace

H2Connection::H2Connection(Context& context, std::shared_ptr<Service>& service, Fiber& fiber, Stream& client,
                           const IpAddress& address, bool is_exempt, const parked::Http2* inherited)
    : context_(context),
      service_(service),
      address_(address),
      link_{client, {context.wakeups, fiber}},
      is_exempt_(is_exempt) {
  if (inherited == nullptr) return;
  waiting_ = inherited->waiting();
  table_ = HeaderTable(inherited->header_table());
  if (inherited->has_held_since_ns()) held_since_ = Instant(Duration(inherited->held_since_ns()));
  idle_since_ -= inherited->idle_ms() * 1ms;
  if (!inherited->is_greeted()) return;
  has_preface_ = is_greeted_ = true;
  last_stream_ = inherited->last_stream();
  has_started_any_ = last_stream_ > 0;
  dormant_ = {last_stream_, inherited->send_window(), inherited->receive_window(),
              inherited->stream_send_window(), inherited->has_no_priorities()};
  unsent_.append(inherited->unsent());
  last_taken_ = Clock::now();
  order_.past = {.refusals = inherited->owes_refusal() ? 1U : 0U,
                 .was_refused = inherited->was_refused(),
                 .found_no_room = inherited->found_no_room(),
                 .is_broken = inherited->is_order_broken()};
  if (inherited->is_leaving()) leave(Ending::finished);
}

void H2Connection::park(parked::Http2& state) {
  state.set_waiting(waiting_);
  state.set_header_table(table_.pack());
  if (held_since_ != Fiber::kNever) state.set_held_since_ns(held_since_.time_since_epoch() / 1ns);
  state.set_idle_ms(streams_.empty() ? (Clock::now() - idle_since_) / 1ms : 0);
  if (!is_greeted_) return;
  for (const auto& stream : streams_) stream->reset(NGHTTP2_INTERNAL_ERROR);
  std::ignore = session().send(unsent_.for_appending());
  const DormantSession dormant = DormantSession::of(session(), last_stream_);
  state.set_is_greeted(true);
  state.set_last_stream(last_stream_);
  state.set_send_window(dormant.send_window);
  state.set_receive_window(dormant.receive_window);
  state.set_stream_send_window(dormant.stream_send_window);
  state.set_has_no_priorities(dormant.has_no_priorities);
  state.set_unsent(std::string(unsent_.view()));
  state.set_owes_refusal(order_.past.heard_refusals != order_.past.refusals);
  state.set_was_refused(order_.past.was_refused);
  state.set_found_no_room(order_.past.found_no_room);
  state.set_is_order_broken(order_.past.is_broken);
  state.set_is_leaving(stage_ != Stage::serving);
}

ClientConnection::Rest H2Connection::rest() const {
  using enum ClientConnection::Rest;
  if (!std::ranges::all_of(streams_, &H2Stream::is_endless)) return busy;
  if (stage_ >= Stage::closed) return streams_.empty() ? busy : endless;
  if (is_greeted_ || !link_.session) return at_rest;
  return Clock::now() - stage_since_ < kLongestWaitForAnswer ? busy : endless;
}

Work H2Connection::work(Instant begun_before) const {
  Work most;
  if (!is_held_ && (!waiting_.empty() || stage_ == Stage::announced)) most.kind = Work::Kind::transfer;
  for (const auto& stream : streams_) most = std::max(most, stream->work(begun_before));
  return std::max(most, {unsent_.empty() ? Work::Kind::none : Work::Kind::backlog});
}

std::optional<Exchange::Phase> H2Connection::phase() const {
  using enum Exchange::Phase;
  for (const Exchange::Phase phase : {waiting, answering, streaming, reading}) {
    if (std::ranges::any_of(streams_,
                            [&](const auto& one) { return one->phase().value_or(answering) == phase; }))
      return phase;
  }
  return std::nullopt;
}

bool H2Connection::is_idle() const {
  return !link_.session && unsent_.empty() && waiting_.empty() && !arrival_ && stage_ == Stage::serving;
}

H2Session& H2Connection::session() {
  if (link_.session) return *link_.session;
  H2Session& made = link_.session.emplace(H2Session::Role::server, static_cast<Handler&>(*this));
  dormant_ ? dormant_->restore(made, *this) : greet(made);
  return made;
}

H2Stream* H2Connection::find(std::int32_t id) const {
  const auto found = std::ranges::lower_bound(streams_, id, {}, &H2Stream::id);
  return found != streams_.end() && (*found)->id() == id ? found->get() : nullptr;
}

std::optional<Ending> H2Connection::advance(bool is_sweep) {
  if (is_sweep) sweep();
  reap();
  receive();
  do {
    send();
    ask_after_refusals();
  } while (reap());
  go_on_leaving();
  if (link_.session && link_.session->is_over() && unsent_.empty()) fail(Ending::finished);
  link_.writer.unlink();  // all that asked for it has just been done
  if (!streams_.empty()) return std::nullopt;
  if (stage_ == Stage::failed || (stage_ >= Stage::closed && is_all_sent())) return ending_;
  if (link_.session && is_greeted_ && stage_ < Stage::closed && is_all_sent()) {
    dormant_ = DormantSession::of(*link_.session, last_stream_);
    link_.session.reset();
    table_.pack();
    streams_.shrink_to_fit();
    context_.sockets.rest(link_.client);
  }
  return std::nullopt;
}

void H2Connection::receive() {
  Stream& client = link_.client;
  if (stage_ >= Stage::stopped) {
    if (client.was_reset()) fail(Ending::broken);
    return;
  }
  if (!is_held_ && !waiting_.empty()) {
    waiting_memory_.grow_to(0);
    // Their deadlines passed through no fault of the client's.
    if (const size_t dropped = drop_cancelled_streams(waiting_)) unsent_.append(window_update(dropped));
    last_taken_ = Clock::now();
    feed(std::exchange(waiting_, {}), true);
  }
  for (bool may_read = true; stage_ < Stage::stopped;) {
    const size_t used = feed(client.input.view());
    client.input.consume(used);
    start_streams();
    if (used > 0 || is_held_) arrival_.reset();
    if (!arrival_ && !is_held_ && !client.input.empty()) arrival_.emplace(Clock::now());
    const size_t before = client.input.view().size();
    if (!may_read || !may_keep(waiting_.size() + before)) break;
    const Io result = client.try_receive();
    if (result == Io::blocked) break;
    if (result != Io::done) return fail(result == Io::closed ? Ending::client_closed : Ending::broken);
    if (arrival_ && !arrival_->on_read(Clock::now(), client.input.view().size() - before))
      return fail(Ending::trickling);
    may_read = !client.must_give_way();
  }
  if (!is_held_) held_since_ = Fiber::kNever;
}

size_t H2Connection::feed(std::string_view input, bool is_spelt_out) {
  std::string_view rest = input;
  if (!has_preface_) {
    if (is_held_ && !rest.empty()) held_since_ = std::min(held_since_, Clock::now());
    if (is_held_ || rest.size() < NGHTTP2_CLIENT_MAGIC_LEN) return 0;
    has_preface_ = true;
    enter(Stage::serving);
    if (!session().receive(rest.substr(0, NGHTTP2_CLIENT_MAGIC_LEN))) fail(Ending::broken);
    rest.remove_prefix(NGHTTP2_CLIENT_MAGIC_LEN);
  }
  size_t data_frames = 0;  // the budget bounds the others
  while (stage_ < Stage::stopped && may_keep(waiting_.size())) {
    std::optional<FrameRun> run = first_frames(rest);
    if (!run) stop(Ending::flooding);
    if (!run || run->bytes.empty()) break;
    rest.remove_prefix(run->bytes.size());
    if (run->type == NGHTTP2_DATA) ++data_frames;
    std::string head;
    if (run->type == NGHTTP2_HEADERS && !is_spelt_out) run->bytes = head = spell_out(*run);
    if (must_wait(*run)) {
      held_since_ = std::min(held_since_, Clock::now());
      waiting_ += run->bytes;
      continue;
    }
    if (run->type != NGHTTP2_DATA || !is_free(*run)) link_.budget.spend(run->frames);
    if (run->type == NGHTTP2_HEADERS && !is_greeted_)
      link_.budget.spend(static_cast<int>(run->bytes.size() / kFullFrameBytes));
    if (!session().receive(run->bytes)) fail(Ending::flooding);
    if (run->type == NGHTTP2_HEADERS && run->stream % 2 == 1)
      last_stream_ = std::max(last_stream_, run->stream);
    settle_budget();
  }
  link_.client.charge_frames(data_frames);
  return input.size() - rest.size();
}

std::string H2Connection::spell_out(const FrameRun& head) {
  std::string frames;
  const nghttp2_error_code error = table_.spell_out(head, frames);
  if (error == NGHTTP2_ENHANCE_YOUR_CALM) {
    fail(Ending::flooding);
  } else if (error != NGHTTP2_NO_ERROR) {
    nghttp2_session_terminate_session(session().get(), error);
  }
  // Huffman's code saves less than half.
  link_.budget.spend(
      std::max(static_cast<int>((std::ssize(frames) - 2 * std::ssize(head.bytes)) / kTableBytes), 0));
  return frames;
}

// What was on its way to a stream that we have reset is no flood.
bool H2Connection::is_free(const FrameRun& data) {
  const auto bytes = static_cast<std::int32_t>(data.bytes.size() - kFrameHeaderBytes);
  H2Stream* stream = find(data.stream);
  const bool is_late =
      (stream == nullptr || stream->channel().is_closed()) && bytes > 0 && bytes <= late_bytes_;
  if (is_late) late_bytes_ -= bytes;
  return is_late || data.bytes.size() >= kFullFrameBytes;
}

// Once heads are spelt out, no frame of one stream depends on those of another.
bool H2Connection::must_wait(const FrameRun& run) const {
  return is_held_ && is_greeted_ && stage_ < Stage::closed &&
         (run.stream > last_stream_ || (run.type == NGHTTP2_GOAWAY && !waiting_.empty()));
}

// The streams that a hold waits for need the frames that lie behind those of new ones.
bool H2Connection::may_keep(size_t bytes) {
  return bytes <= kFreeWaitingBytes ||
         (bytes <= kMostWaitingBytes &&
          waiting_memory_.grow_to(bytes - kFreeWaitingBytes, HeldBytes::Need::can_do_without));
}

void H2Connection::settle_budget() {
  if (is_exempt_) return link_.budget.forgive();
  if (!link_.budget.settle(context_.frame_budgets, source_of(address_))) stop(Ending::flooding);
}

void H2Connection::on_begin_fields(std::int32_t id) {
  if (id <= last_stream_) return;
  // nghttp2 accepts streams until the GOAWAY that excludes them has left.
  if (streams_.size() >= kMostExchanges || stage_ >= Stage::closed) {
    link_.budget.spend(kCostOfWastedStream);
    nghttp2_submit_rst_stream(link_.session->get(), NGHTTP2_FLAG_NONE, id, NGHTTP2_REFUSED_STREAM);
    return;
  }
  streams_.push_back(std::make_unique<H2Stream>(context_, link_, order_, address_, id));
  link_.budget.earn(kWorthOfAnswer);
}

void H2Connection::on_field(std::int32_t id, std::string_view name, std::string_view value) {
  if (H2Stream* stream = find(id)) stream->request().add_field(name, value);
}

void H2Connection::on_data(std::int32_t id, std::string_view bytes) {
  nghttp2_session_consume_connection(link_.session->get(), bytes.size());
  H2Stream* stream = find(id);
  if (stream == nullptr) return;
  stream->channel().on_data(bytes);
  if (bytes.size() + kFrameHeaderBytes < kFullFrameBytes) link_.budget.earn(1);
}

void H2Connection::on_frame(const nghttp2_frame& frame) {
  const bool is_ack = (frame.hd.flags & NGHTTP2_FLAG_ACK) != 0;
  if (frame.hd.type == NGHTTP2_SETTINGS && is_ack) is_greeted_ = true;
  if (frame.hd.type == NGHTTP2_PING && is_ack) {
    const std::uint64_t number = boost::endian::load_big_u64(frame.ping.opaque_data);
    has_answered_leave_ |= number == kLeavePing && stage_ == Stage::announced;
    if (number == pinged_refusals_ && order_.past.heard_refusals < number) {
      link_.budget.earn(1);
      order_.past.heard_refusals = pinged_refusals_;
      order_.wake_first();
    }
  }
  if (frame.hd.type != NGHTTP2_HEADERS && frame.hd.type != NGHTTP2_DATA) return;
  H2Stream* stream = find(frame.hd.stream_id);
  if (stream == nullptr) return;
  const bool ends = (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  if (!stream->request().has_head()) stream->request().end_head(!ends);
  if (ends) stream->on_end_received();
}

void H2Connection::on_frame_sent(const nghttp2_frame& frame) {
  if (H2Stream* stream = frame.hd.type == NGHTTP2_RST_STREAM ? find(frame.hd.stream_id) : nullptr)
    late_bytes_ = std::min(late_bytes_ + stream->channel().open_window(), kMostLateBytes);
  if ((frame.hd.type != NGHTTP2_HEADERS && frame.hd.type != NGHTTP2_DATA) ||
      (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) == 0)
    return;
  if (H2Stream* stream = find(frame.hd.stream_id)) stream->channel().on_end_sent();
}

void H2Connection::on_frame_lost(const nghttp2_frame& frame) {
  H2Stream* stream = frame.hd.type == NGHTTP2_HEADERS ? find(frame.hd.stream_id) : nullptr;
  if (stream != nullptr) stream->reset(NGHTTP2_INTERNAL_ERROR);
}

void H2Connection::on_close(std::int32_t id, std::uint32_t /*error*/) {
  if (H2Stream* stream = find(id)) stream->on_close();
}

ssize_t H2Connection::read_body(std::int32_t id, std::span<char> into, std::uint32_t& flags) {
  H2Stream* stream = find(id);
  return stream != nullptr ? stream->channel().read_body(into, flags) : NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
}

void H2Connection::start_streams() {
  size_t first = streams_.size();
  while (first > 0 && !streams_[first - 1]->has_started()) --first;
  if (first == streams_.size()) return;
  static_assert(kMostExchanges <= UINT8_MAX);
  order_.past.peak_streams = std::max(order_.past.peak_streams, static_cast<std::uint8_t>(streams_.size()));
  Stream& client = link_.client;
  if (!is_exempt_) context_.sockets.watch(client, SocketMemory::Peer::client, source_of(address_));
  const CertifiedClient* certified = client.certified_client();
  for (size_t i = first; i < streams_.size(); ++i) {
    H2Stream& stream = *streams_[i];
    if (held_since_ != Fiber::kNever) stream.request().count_hold(held_since_);
    const bool is_first = !std::exchange(has_started_any_, true);
    stream.start(service_,
                 {address_, service_->endpoint_for(address_), client.uses_tls(),
                  certified != nullptr ? std::optional(certified->certificate) : std::nullopt},
                 {.is_first = is_first, .eager = !is_first && follows_at_once(client, idle_since_)});
  }
}

void H2Connection::charge_stalls() {
  const auto is_stalled = [](const auto& stream) { return stream->stall() >= kStall; };
  const auto stalled = std::ranges::count_if(streams_, is_stalled);
  // A client that has not acknowledged all may be behind a dead site.
  if (stalled == 0 || !link_.client.is_acknowledged()) return;
  link_.budget.spend(static_cast<int>(stalled));
  settle_budget();
  for (const auto& stream : streams_) {
    if (stage_ == Stage::stopped && is_stalled(stream)) stream->reset(NGHTTP2_ENHANCE_YOUR_CALM);
  }
}

void H2Connection::sweep() {
  const Instant now = Clock::now();
  for (const auto& stream : streams_) stream->sweep(now, is_exempt_);
  if (++sweeps_ % kSweepsForEachFrame == 0) charge_stalls();
  // These may last an hour, and would take the places that the client counts on.
  const auto is_heard_out = [](const auto& stream) {
    return stream->channel().was_reset() && stream->phase() == Exchange::Phase::streaming;
  };
  if (std::cmp_greater_equal(std::ranges::count_if(streams_, is_heard_out), kMostExchanges - kMostStreams))
    leave(Ending::finished);
  if (!unsent_.empty()) {
    const size_t left = link_.client.unacknowledged_bytes();
    if (std::exchange(unacknowledged_, left) != left) {
      last_taken_ = now;
      ++link_.progress;
    }
    if (now - last_taken_ >= kClientPatience) fail(Ending::stalled);
  }
  if (arrival_ && stage_ < Stage::stopped && now >= arrival_->deadline()) fail(Ending::stalled);
  if (link_.session && !is_greeted_ && stage_ == Stage::serving && now - stage_since_ >= kClientPatience)
    stop(Ending::stalled);
}

bool H2Connection::reap() {
  bool has_reset = false;
  bool must_move = false;
  const size_t ended = std::erase_if(streams_, [&](const std::unique_ptr<H2Stream>& stream) {
    H2Channel& channel = stream->channel();
    if (stream->is_done() && channel.has_sent_end() && !channel.is_closed() && !channel.was_reset()) {
      stream->reset(NGHTTP2_NO_ERROR);
      has_reset = true;
    }
    if (!stream->is_over()) return false;
    if (!stream->was_served()) link_.budget.spend(kWorthOfAnswer);
    if (!channel.has_sent_end() && !stream->was_served()) link_.budget.spend(kCostOfWastedStream);
    must_move |= stream->moves_on();
    return true;
  });
  if (ended == 0) return has_reset;
  idle_since_ = Clock::now();
  if (must_move || order_.past.is_broken || context_.conditions.draining() || link_.client.is_worn())
    leave(Ending::finished);
  return true;
}

void H2Connection::enter(Stage stage) {
  stage_ = stage;
  stage_since_ = Clock::now();
}

void H2Connection::leave(Ending ending) {
  if (stage_ != Stage::serving) return;
  ending_ = ending;
  enter(has_preface_ ? Stage::wants_lull : Stage::failed);
}

void H2Connection::go_on_leaving() {
  if (stage_ != Stage::wants_lull && stage_ != Stage::announced) return;
  const Duration waited = Clock::now() - stage_since_;
  if (is_held_) return;
  if (stage_ == Stage::announced) {
    if (has_answered_leave_ || waited >= kLongestWaitForAnswer) close(NGHTTP2_NO_ERROR);
  } else if (streams_.empty() || order_.past.is_broken || waited >= kLongestWaitForLull) {
    enter(Stage::announced);
    nghttp2_submit_shutdown_notice(session().get());
    // nghttp2 would let the PING overtake it.
    if (!session().send(unsent_.for_appending(), unsent_.view().size() + kBytesPerWrite))
      fail(Ending::broken);
    ping(kLeavePing);
  }
  send();
}

void H2Connection::close(std::uint32_t error) {
  enter(Stage::closed);
  nghttp2_session* raw = session().get();
  nghttp2_submit_goaway(raw, NGHTTP2_FLAG_NONE, nghttp2_session_get_last_proc_stream_id(raw), error, nullptr,
                        0);
}

void H2Connection::stop(Ending ending) {
  if (stage_ >= Stage::stopped) return;
  if (!has_preface_) return fail(ending);
  const bool floods = ending == Ending::flooding;
  if (stage_ < Stage::closed) close(floods ? NGHTTP2_ENHANCE_YOUR_CALM : NGHTTP2_NO_ERROR);
  ending_ = ending;
  if (floods) enter(Stage::stopped);
  for (const auto& stream : streams_) {
    if (!stream->has_started() || !stream->channel().has_received_end())
      stream->reset(stream->has_started() ? NGHTTP2_CANCEL : NGHTTP2_REFUSED_STREAM);
  }
}

void H2Connection::fail(Ending ending) {
  if (stage_ == Stage::failed) return;
  if (stage_ < Stage::closed || (stage_ == Stage::closed && !is_orderly(ending))) ending_ = ending;
  enter(Stage::failed);
  unsent_.consume(unsent_.view().size());
  for (const auto& stream : streams_) stream->on_close();
  start_streams();
}

void H2Connection::ping(std::uint64_t number) {
  std::array<std::uint8_t, 8> payload{};
  boost::endian::store_big_u64(payload.data(), number);
  nghttp2_submit_ping(session().get(), NGHTTP2_FLAG_NONE, payload.data());
}

// TCP's acknowledgement raises no event. A PING would overtake heads that nghttp2 has yet to frame.
void H2Connection::ask_after_refusals() {
  StreamOrder::Past& past = order_.past;
  if (!link_.awaits_refusals || framed_refusals_ != past.refusals || stage_ == Stage::failed) return;
  link_.awaits_refusals = false;
  if (std::cmp_greater_equal(sent_after_refusals_, link_.client.unacknowledged_bytes())) {
    past.heard_refusals = past.refusals;
    order_.wake_first();
  } else if (std::exchange(pinged_refusals_, past.refusals) != past.refusals) {
    ping(pinged_refusals_);
    send();
  }
}

void H2Connection::note_framed_refusals() {
  if (framed_refusals_ == order_.past.refusals ||
      (link_.session && nghttp2_session_get_outbound_queue_size(link_.session->get()) > 0))
    return;
  framed_refusals_ = order_.past.refusals;
  sent_after_refusals_ = -std::ssize(unsent_.view());
}

void H2Connection::send() {
  while (stage_ != Stage::failed) {
    if (unsent_.empty() && link_.session) {
      if (!link_.session->send(unsent_.for_appending(), kBytesPerWrite)) return fail(Ending::broken);
      if (!unsent_.empty()) last_taken_ = Clock::now();
    }
    note_framed_refusals();
    std::string_view rest = unsent_.view();
    if (rest.empty()) return;
    const Io result = link_.client.try_send(rest);
    const std::ptrdiff_t sent = std::ssize(unsent_.view()) - std::ssize(rest);
    unsent_.consume(sent);
    sent_after_refusals_ += sent;
    if (result == Io::blocked) return;
    if (result != Io::done) return fail(Ending::broken);
    ++link_.progress;
  }
}

bool H2Connection::is_all_sent() const {
  return unsent_.empty() && (!link_.session || nghttp2_session_want_write(link_.session->get()) == 0);
}

}  // namespace seawall::proxy
