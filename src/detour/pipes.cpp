#include "detour/pipes.hpp"

namespace seawall::detour {
namespace {

constexpr size_t kParcelBytes = size_t{64} << 10;

}  // namespace

Pipe::Pipe(Pipes& pipes, Link link, std::uint64_t id) : pipes_(pipes), link_(link), id_(id) {
  pipes.pipes_[id] = this;
}

// What a pipe says without another in between shares a frame, so a usual request takes one each way.
wire::Frame& Pipe::next_frame() {
  Pipes::Outbox& outbox = pipes_.outboxes_[link_];
  if (outbox.bytes >= kParcelBytes) pipes_.seal(link_, outbox);
  auto& frames = *outbox.frames.mutable_frames();
  if (!frames.empty() && frames.rbegin()->pipe() == id_) return *frames.rbegin();
  wire::Frame& frame = *frames.Add();
  frame.set_pipe(id_);
  frame.set_offset(written_);
  return frame;
}

size_t Pipe::write(std::string_view bytes) {
  bytes = bytes.substr(0, is_closed_ ? 0 : kWindowBytes - (written_ - consumed_there_));
  if (bytes.empty()) return 0;
  next_frame().mutable_data()->append(bytes);
  pipes_.outboxes_[link_].bytes += bytes.size();
  written_ += bytes.size();
  return bytes.size();
}

size_t Pipe::read(std::span<char> into) {
  const size_t count = input_.copy(into.data(), into.size(), input_start_);
  input_start_ += count;
  const std::uint64_t consumed = received_ - (input_.size() - input_start_);
  if (!is_closed_ && consumed - consumed_told_ >= kWindowBytes / 4) {
    next_frame().set_consumed(consumed);
    consumed_told_ = consumed;
  }
  if (input_start_ == input_.size()) {
    std::string().swap(input_);
    input_start_ = 0;
  }
  return count;
}

void Pipe::say_confirmed(bool is_confirmed) {
  if (!is_closed_) next_frame().set_confirmed(is_confirmed);
}

void Pipe::say_shortage() {
  if (!is_closed_) next_frame().set_shortage(true);
}

void Pipe::add_trailer(std::string name, std::string value) {
  if (is_closed_) return;
  wire::Trailer& trailer = *next_frame().add_trailers();
  pipes_.outboxes_[link_].bytes += name.size() + value.size();
  trailer.set_name(std::move(name));
  trailer.set_value(std::move(value));
}

void Pipe::finish() {
  if (!is_closed_) next_frame().set_finished(true);
}

void Pipe::close(std::string_view refusal) {
  if (std::exchange(is_closed_, true)) return;
  pipes_.pipes_.erase(id_);
  wire::Frame& frame = next_frame();
  frame.set_closed(true);
  if (!refusal.empty()) frame.set_refusal(std::string(refusal));
}

void Pipe::receive(wire::Frame& frame) {
  was_heard_ = true;
  const bool fits = frame.offset() == received_ && frame.consumed() <= written_ &&
                    received_ + frame.data().size() <= consumed_told_ + kWindowBytes;
  if (!fits) return close();
  received_ += frame.data().size();
  input_.erase(0, std::exchange(input_start_, 0));
  input_ = input_.empty() ? std::move(*frame.mutable_data()) : std::move(input_) + frame.data();
  consumed_there_ = std::max(consumed_there_, frame.consumed());
  is_finished_ |= frame.finished();
  has_shortage_ |= frame.shortage();
  if (frame.has_confirmed()) confirmed_ = frame.confirmed();
  trailers_.insert(trailers_.end(), frame.trailers().begin(), frame.trailers().end());
  if (!frame.closed()) return;
  is_closed_ = true;
  refusal_ = frame.refusal();
  pipes_.pipes_.erase(id_);
}

std::unique_ptr<Pipe> Pipes::open(std::uint64_t host, wire::Opening opening) {
  auto pipe = std::make_unique<Pipe>(*this, Link{.peer = host}, next_id_++);
  *pipe->next_frame().mutable_opening() = std::move(opening);
  return pipe;
}

void Pipes::receive(const wire::Parcel& parcel, const OnGuest& on_guest) {
  const Link link{parcel.peer(), parcel.for_host()};
  wire::Frames frames;
  if (parcel.broken() || !frames.ParseFromString(parcel.frames())) return break_link(link);
  for (wire::Frame& frame : *frames.mutable_frames()) {
    if (const auto found = pipes_.find(frame.pipe()); found != pipes_.end()) {
      Pipe& pipe = *found->second;
      if (pipe.link_ != link) continue;
      pipe.receive(frame);
      tell(pipe);
    } else if (link.is_host && frame.has_opening()) {
      auto pipe = std::make_unique<Pipe>(*this, link, frame.pipe());
      pipe->receive(frame);
      if (pipe->is_closed()) continue;
      pipe->next_frame();  // an empty one, so that the home knows that we were there
      on_guest(std::move(pipe), frame.opening());
    }
  }
}

// Each is closed aloud, since the other end may have seen no break.
void Pipes::break_link(const Link& link) {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, pipe] : pipes_) {
    if (pipe->link_ == link) ids.push_back(id);
  }
  std::ranges::sort(ids);
  for (const std::uint64_t id : ids) {
    const auto found = pipes_.find(id);
    if (found == pipes_.end()) continue;
    Pipe& pipe = *found->second;
    pipe.close();
    tell(pipe);
  }
}

void Pipes::tell(const Pipe& pipe) {
  if (const auto on_news = pipe.on_news) on_news();  // a copy, which outlives the pipe
}

void Pipes::seal(const Link& link, Outbox& outbox) {
  wire::Parcel& parcel = parcels_.emplace_back();
  parcel.set_peer(link.peer);
  parcel.set_for_host(!link.is_host);
  parcel.set_frames(outbox.frames.SerializeAsString());
  outbox = {};
}

std::vector<wire::Parcel> Pipes::take_parcels() {
  for (auto& [link, outbox] : outboxes_) seal(link, outbox);
  outboxes_.clear();
  return std::exchange(parcels_, {});
}

}  // namespace seawall::detour
