#include "proxy/coding/decoder.hpp"

#include <array>

#include "proxy/http/text.hpp"

namespace seawall::proxy {
namespace {

class Stacked final : public Decoder {
 public:
  Stacked(std::unique_ptr<Decoder> outer, std::unique_ptr<Decoder> inner)
      : outer_(std::move(outer)), inner_(std::move(inner)) {}

  Step step(std::string_view& input, std::string& text) override {
    constexpr size_t kMostBetween = size_t{4} << 20;  // more than any block
    std::string_view unread = between_;
    const Step inner = inner_->step(unread, text);
    between_.erase(0, between_.size() - unread.size());
    if (inner != Step::needs_input) return inner;
    return between_.size() > kMostBetween ? Step::broken : outer_->step(input, between_);
  }
  std::optional<Seam> seam(bool /*looks_hard*/) override {
    return between_.empty() && outer_->seam(false) && inner_->seam(false) ? std::optional(Seam())
                                                                          : std::nullopt;
  }
  std::string take_aside() override { return outer_->take_aside() + inner_->take_aside(); }
  [[nodiscard]] size_t memory_bytes() const override {
    return outer_->memory_bytes() + inner_->memory_bytes() + between_.capacity();
  }
  [[nodiscard]] bool is_complete() const override {
    return between_.empty() && outer_->is_complete() && inner_->is_complete();
  }

 private:
  std::unique_ptr<Decoder> outer_;
  std::unique_ptr<Decoder> inner_;
  std::string between_;
};

}  // namespace

bool Decoder::knows(std::string_view coding) {
  return std::ranges::any_of(std::array{"gzip", "x-gzip", "deflate", "br", "zstd"},
                             [&](std::string_view name) { return same_ignoring_case(coding, name); });
}

std::unique_ptr<Decoder> Decoder::of(std::string_view coding) {
  if (!knows(coding)) return nullptr;
  const auto is = [&](std::string_view name) { return same_ignoring_case(coding, name); };
  if (is("br")) return make_brotli_decoder();
  return is("zstd") ? make_zstd_decoder() : make_zlib_decoder(!is("deflate"));
}

std::unique_ptr<Decoder> Decoder::stacked(std::unique_ptr<Decoder> outer, std::unique_ptr<Decoder> inner) {
  return std::make_unique<Stacked>(std::move(outer), std::move(inner));
}

}  // namespace seawall::proxy
