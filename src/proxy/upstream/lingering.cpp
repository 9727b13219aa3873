#include "proxy/upstream/lingering.hpp"

#include "proxy/descriptor_budget.hpp"

namespace seawall::proxy {

/// Each takes a descriptor of its server's too.
constexpr size_t kMostLingering = 1024;

Lingering::Lingering()
    : most_(std::min(kMostLingering, DescriptorBudget::of_this_process().applications / 8)) {}

void Lingering::Closer::operator()(Stream* stream) const {
  std::unique_ptr<Stream> owned(stream);
  if (lingering_ != nullptr && Clock::now() < until_ && stream->withdraw_request())
    lingering_->add(std::move(owned), until_);
}

void Lingering::add(std::unique_ptr<Stream> stream, Instant until) {
  stream->attach(nullptr);
  streams_.emplace(until, std::move(stream));
  if (streams_.size() > most_) streams_.erase(streams_.begin());
}

void Lingering::sweep(Instant now) {
  std::erase_if(streams_, [now](const auto& entry) {
    Stream& stream = *entry.second;
    stream.input.consume(stream.input.view().size());
    return now >= entry.first || (stream.try_receive() != Io::blocked && stream.is_closing());
  });
}

}  // namespace seawall::proxy
