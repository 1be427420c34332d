#include "api/http/message.h"

#include <boost/json.hpp>
#include <boost/locale/encoding_utf.hpp>

namespace sojourn::api {

Response make_response(std::string_view content_type, std::string body) {
  return {.content_type = content_type, .body = std::make_shared<const std::string>(std::move(body))};
}

Response error_response(unsigned status, std::string_view message) {
  const std::string valid = boost::locale::conv::utf_to_utf<char>(message.begin(), message.end());
  Response response = make_response(json_type, boost::json::serialize(boost::json::object{{"error", valid}}));
  response.status = status;
  return response;
}

}  // namespace sojourn::api
