#include "filter/watch/watcher.hpp"

namespace seawall::filter {

Watcher::Watcher(int sample_ring, Sampling& sampling)
    : sampling_(sampling),
      top_sources_(sampling.share),
      ring_(sample_ring, [this](const Record& record, ByteView bytes) {
        if (!record.is_capture) {
          top_sources_.add(record, now_);
        } else if (capture_) {
          capture_->add(record, bytes);
        }
      }) {}

void Watcher::tick(Instant now) {
  now_ = now;
  ring_.read(kSampleRingBytes / sizeof(Record));
  top_sources_.adapt(now);
  if (!capture_) return;
  if (!capture_->is_done()) capture_last_running_ = now;
  capture_->advance(now);
  if (now > capture_last_running_ + 1min) capture_.reset();
}

void Watcher::start_capture(const std::string& id, const CaptureRequest& request, Instant now) {
  if (find_capture(id) != nullptr) return;
  request.check();
  capture_.reset();
  capture_ = std::make_unique<Capture>(sampling_, request, now);
  capture_id_ = id;
}

const Capture* Watcher::find_capture(const std::string& id) const {
  return id == capture_id_ ? capture_.get() : nullptr;
}

}  // namespace seawall::filter
