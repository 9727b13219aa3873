-- Keeps wrk well under the origin's cap.
function delay() return 5 end
