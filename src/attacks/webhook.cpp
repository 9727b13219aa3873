#include "attacks/webhook.hpp"

#include <spdlog/spdlog.h>

#include "http/client.hpp"

namespace seawall::attacks {
namespace {

constexpr Duration kTimeout = 5s;
constexpr int kMostTries = 9;  // which are over 8 minutes apart in all

/// Chat services show the field "text".
Json message_for(const Archive::Notice& notice, const std::string& mesh) {
  const Report& report = notice.report;
  std::string text = fmt::format("{}: attack {} has {}. {}.", mesh, report.id,
                                 notice.is_end ? "ended" : "begun", title_of(report.kind, report.vectors));
  if (!notice.is_end && !report.requests.is_empty()) text += " " + summary_of(report.requests);
  return {{"event", notice.is_end ? "attack_ended" : "attack_began"},
          {"mesh", mesh},
          {"text", text},
          {"attack", report}};
}

}  // namespace

void Webhook::tick(Archive& archive, const config::MeshConfig& config, Instant now) {
  if (config.attacks.webhook.empty()) {
    while (const auto notice = archive.next_notice()) archive.mark_announced(*notice);
    return;
  }
  const auto notice = sending_ || now < next_try_ ? std::nullopt : archive.next_notice();
  if (!notice) return;
  thread_.run(
      [url = config.attacks.webhook, body = http::to_text(message_for(*notice, config.name))] {
        return http::post_json(url, body, kTimeout);
      },
      sending_.emplace().guard([this, &archive, notice, now](const Outcome<http::Response>& outcome) {
        sending_.reset();
        const http::Response response =
            outcome.value.value_or(http::Response{.status = 0, .body = outcome.error});
        if (response.status / 100 != 2) {
          ++failures_;
          spdlog::warn("the webhook did not take attack {} at try {} of {}: {}", notice->report.id, ++tries_,
                       kMostTries,
                       response.status == 0 ? response.body : fmt::format("status {}", response.status));
          next_try_ = now + 1s * (1 << tries_);
          if (tries_ < kMostTries) return;
        }
        archive.mark_announced(*notice);
        forget();
      }));
}

void Webhook::forget() {
  sending_.reset();
  tries_ = 0;
  next_try_ = {};
}

}  // namespace seawall::attacks
