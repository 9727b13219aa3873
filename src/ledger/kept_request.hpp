// A copy of a KeyedRequest that outlives the call.
#pragma once

#include "ledger/request.hpp"

namespace seawall::ledger {

class KeptRequest {
 public:
  explicit KeptRequest(KeyedRequest request) : request_(std::move(request)) {
    size_t size = 0;
    for_each_text([&](std::string_view text) { size += text.size(); });
    texts_.reserve(size);
    for_each_text([this](std::string_view& text) {
      const size_t start = texts_.size();
      text = std::string_view(texts_.append(text)).substr(start);
    });
  }
  KeptRequest(const KeptRequest&) = delete;
  KeptRequest& operator=(const KeptRequest&) = delete;

  [[nodiscard]] const KeyedRequest& get() const { return request_; }

 private:
  template <class Visit>
  void for_each_text(const Visit& visit) {
    for (std::string_view* text : {&request_.service, &request_.key, &request_.account, &request_.credential,
                                   &request_.method, &request_.target, &request_.body, &request_.host,
                                   &request_.fields, &request_.cookies, &request_.earlier_body})
      visit(*text);
    for (std::string_view& text : request_.earlier_credentials) visit(text);
  }

  std::string texts_;
  KeyedRequest request_;
};

}  // namespace seawall::ledger
