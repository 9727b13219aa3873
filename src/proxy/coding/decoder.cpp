#include "proxy/coding/decoder.hpp"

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
  [[nodiscard]] std::optional<Seam> seam() const override { return std::nullopt; }
  [[nodiscard]] bool is_complete() const override { return outer_->is_complete() && inner_->is_complete(); }

 private:
  std::unique_ptr<Decoder> outer_;
  std::unique_ptr<Decoder> inner_;
  std::string between_;
};

}  // namespace

std::unique_ptr<Decoder> Decoder::of(std::string_view coding) {
  const auto is = [&](std::string_view name) { return same_ignoring_case(coding, name); };
  if (is("gzip") || is("x-gzip") || is("deflate")) return make_zlib_decoder(!is("deflate"));
  if (is("br")) return make_brotli_decoder();
  return is("zstd") ? make_zstd_decoder() : nullptr;
}

std::unique_ptr<Decoder> Decoder::stacked(std::unique_ptr<Decoder> outer, std::unique_ptr<Decoder> inner) {
  return std::make_unique<Stacked>(std::move(outer), std::move(inner));
}

}  // namespace seawall::proxy
