// A copy of a KeyedRequest that outlives the call.
#pragma once

#include <forward_list>

#include "ledger/request.hpp"

namespace seawall::ledger {

class KeptRequest {
 public:
  explicit KeptRequest(KeyedRequest request) : request_(std::move(request)) {
    for (std::string_view* text : {&request_.service, &request_.key, &request_.account, &request_.credential,
                                   &request_.method, &request_.target, &request_.body, &request_.host,
                                   &request_.former_service, &request_.former_account, &request_.cookies})
      keep(*text);
    for (std::string_view& text : request_.earlier_credentials) keep(text);
    for (Scope& scope : request_.shared_scopes) {
      keep(scope.service);
      keep(scope.account);
    }
  }
  KeptRequest(const KeptRequest&) = delete;
  KeptRequest& operator=(const KeptRequest&) = delete;

  [[nodiscard]] const KeyedRequest& get() const { return request_; }

 private:
  void keep(std::string_view& text) { text = texts_.emplace_front(text); }

  std::forward_list<std::string> texts_;
  KeyedRequest request_;
};

}  // namespace seawall::ledger
